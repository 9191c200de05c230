"""A restart replaces a payment's real cause of failure by F07 "the payment was closed before all of it arrived".

Many payments to a void invoice are refused, and the payer's node is killed while some ask the receiver to close.
With --control it is not killed.
"""

import threading
import time
from collections import Counter
from contextlib import suppress

from operators import Network, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    invoice = b.api("POST", "/v1/accounts/main/invoices", {"key": "bill", "amount": "1"})[1]
    b.api("POST", f"/v1/accounts/main/invoices/{invoice['id']}/void")
    order = {"to": invoice["address"], "amount": "1", "deliver": "1", "invoice": invoice["id"], "timeout_s": 60}

    def pay(name: str) -> None:
        with suppress(Exception):
            for n in range(40):
                a.api("POST", "/v1/accounts/main/payments", order | {"key": f"{name}-{n}"})

    for turn in range(3):
        payers = [threading.Thread(target=pay, args=(f"{turn}-{n}",)) for n in range(16)]
        [payer.start() for payer in payers]
        time.sleep(0.15)
        if not CONTROL:
            a.stop()
        [payer.join() for payer in payers]
        if not CONTROL:
            a.start()
        need("the payments' ends", lambda: a.get("/v1/status")["pending_payments"] == 0)
    rows = [row["sent"] for row in a.get("/v1/accounts/main/history?limit=5000")["entries"] if "sent" in row]
    causes = Counter("{message} ({advice})".format(**row["failure"]) for row in rows if row["failure"])
    return all("invoice" in cause for cause in causes), "each failure to name the void invoice", str(dict(causes))


run(case)
