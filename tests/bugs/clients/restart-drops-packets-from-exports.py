"""A connector sends a packet of 40, and its node is restarted cleanly. Over a minute later the books are exported.

In the control the node is not restarted.
"""

import csv
import signal
import time
from decimal import Decimal

from frame import run
from operators import Network, need
from wire import Client, fulfill, plain


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    shop, acme = Client(b, "shop", lambda it: fulfill(it.data)), Client(a, "acme", balance="100")
    need("the packet", lambda: acme.send(plain(shop.address, "40")) == "Fulfill", 0)
    if not control:
        a.stop(signal.SIGTERM)
        a.start()
    time.sleep(70)  # Packets are booked after 60 s.
    need("later business", lambda: a.pay(b.address, "1").complete, 60)
    lines = csv.DictReader(a.must("export", "transactions").out.splitlines())
    exported = sum(Decimal(line["amount"]) for line in lines if line["account"] == "acme")
    closing = Decimal(a.get(f"/v1/accounts/acme/statement?until={int(time.time() * 1000) - 1}")["closing"])
    return (
        exported == closing == acme.balance(),
        f"the balance is {acme.balance()}; the export adds up to {exported}, and the statement closes at {closing}",
    )


run(case)
