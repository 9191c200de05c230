"""After one payment to a closed account, the next swap to that node gets a minimum 1.1% under its quote, on a slippage of 0.1%.

There is one honest route, and it refused nothing: the receiver did. With --control the first payment is left out.
"""

import time
from decimal import Decimal

from operators import Network
from wire import CONTROL, pay, run, told


def case(net: Network) -> tuple[bool, str, str]:
    corridor = net.corridor("1000 USD", "1000 EUR", '{"USD": "1", "EUR": "1"}')
    payer, to = corridor.sender, corridor.receiver.address
    gone = corridor.receiver.open_account("gone", "EUR")
    corridor.receiver.api("DELETE", "/v1/accounts/gone")
    time.sleep(62)  # The set-up's quote is forgotten.
    if not CONTROL:
        payer.pay(gone, "1")
    paid = pay(payer, {"key": "k", "to": to, "amount": "100", "mode": "whole", "slippage_ppm": 1000}, 10)
    return (
        Decimal(paid["minimum"]) >= Decimal(paid["delivered"]) * Decimal("0.998"),
        "a minimum 0.1% under the price of the only route",
        f"{told(paid)}, with a minimum of {paid['minimum']}",
    )


run(case)
