"""A part-paid payment to a STREAM receiver gives up at a moment's dip of the price, with all of its timeout left.

It is an `auto` payment of 900 with a minimum and 60 s. Once a part has arrived the price is 0.8% worse for 3 s, and then
as before. With --control the price stays. With --mesh the same account is paid by its Tallow address, which waits.
"""

import sys
import time
from decimal import Decimal

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    c = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1.000"}')
    details = c.receiver.api("POST", "/v1/accounts/main/spsp")[1]
    to = {"to": details["destination_account"], "shared_secret": details["shared_secret"]}
    if "--mesh" in sys.argv:
        to = {"to": c.receiver.address}
    minimum = c.quote("9") * 100 * Decimal("0.999")
    order = {"key": "bill", "amount": "900", "minimum": f"{minimum:.2f}", "mode": "auto", "timeout_s": 60} | to
    c.sender.insist("POST", "/v1/accounts/main/payments?wait_s=0", order | {"packet": "0.01" if len(to) == 1 else "1"})
    began, payment = time.monotonic(), lambda: c.sender.get("/v1/accounts/main/payments/bill")
    need("a part", lambda: Decimal(payment()["sent"]) > 0)
    if not control:
        c.feed.prices = '{"EUR": "1.008"}'
        back = time.monotonic() + 3
        net.repeat(0.1, lambda: time.monotonic() > back and setattr(c.feed, "prices", '{"EUR": "1.000"}'))
    need("its end", lambda: payment()["state"] != "pending", 90)
    end, seconds = payment(), time.monotonic() - began
    line = f"{end['state']} after {seconds:.1f} s of 60, sent {end['sent']} of 900: {end['failure']}"
    return end["state"] == "complete" or seconds > 59, line


run(case)
