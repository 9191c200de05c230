"""After one payment at a fee of 1%, the next gets a minimum 1.1% under its route's price, on a slippage of 0.1%.

The relay has dropped its fee between the two. With --control the first payment is left out.
"""

import time
from decimal import Decimal

from operators import Network, link, need
from wire import CONTROL, pay, run, told


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    payer, relay, payee = (net.node(name, hub, "10000 USD") for name in "abc")
    relay.put("/v1/fee", {"fee_ppm": 10000})
    link(payer, relay, "1000 USD")
    link(relay, payee, "1000 USD")
    if not CONTROL:
        need("the dear payment", lambda: payer.pay(payee.address, "10").complete)
    relay.put("/v1/fee", {"fee_ppm": 0})
    time.sleep(15)
    paid = pay(payer, {"key": "k", "to": payee.address, "amount": "100", "mode": "whole", "slippage_ppm": 1000}, 10)
    return (
        Decimal(paid["minimum"]) >= Decimal("99.9"),
        "a minimum 0.1% under the price of the only route",
        f"{told(paid)}, with a minimum of {paid['minimum']}",
    )


run(case)
