"""A bill that is paid by slippage has the makers' room checked for the payer's limit, and not for what is due.

The only maker may sell 500 EUR, the bill is for 100, and the payer allows 950 USD. With --control it allows 110.
With --large the bill is for 900, and must fail with nothing sent.
"""

import sys

from operators import Network
from outside import CONTROL, allow_loopback_pointers, open_invoice, pay, run, told


def case(net: Network) -> tuple[bool, str, str]:
    c = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1.000"}', position_limits={"USD": "500", "EUR": "500"})
    for node in (c.sender, c.receiver):
        allow_loopback_pointers(node)
    due, state = ("900", "failed") if "--large" in sys.argv and not CONTROL else ("100", "complete")
    url, _ = open_invoice(c.receiver, due, "EUR@york")
    payment = pay(c.sender, "bill", to=url, amount="110" if CONTROL else "950", slippage_ppm=10000, timeout_s=5)
    return payment["state"] == state, state, told(payment)


run(case)
