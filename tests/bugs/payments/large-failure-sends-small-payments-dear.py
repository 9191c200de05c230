"""One customer's payment that is too large for the cheap relay makes every other customer pay the dear relay's 1.9%.

The cheap relay is honest and carries 10 at any time. The slippage is the default 1%. --control leaves out the payment of 400.
"""

import time
from decimal import Decimal

from firm import CONTROL, open_account, pay, run
from operators import link


def case(net):
    hub = net.hub("york", "USD:2")
    a, dear, d = (net.node(name, hub, "10000 USD") for name in ("a", "dear", "d"))
    cheap = net.node("cheap", hub, "200 USD")
    dear.put("/v1/fee", {"fee_ppm": 19000})
    for relay in (cheap, dear):
        link(a, relay, "1000 USD")
        link(relay, d, "1000 USD")
    open_account(a, "eve", "400")
    time.sleep(3)
    if not CONTROL:
        pay(a, "eve", "large", d.address, "400", timeout_s=3)
    got = [a.pay(d.address, "10").delivered for _ in range(3)]
    return min(got) >= Decimal("9.899"), "9.999 of each 10, or at least 1% under that", ", ".join(map(str, got))


run(case)
