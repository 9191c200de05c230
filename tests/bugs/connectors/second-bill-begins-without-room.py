"""Of two bills that one payer pays in a row, the second begins though the first took its room, and ends in part.

The only maker may sell 500 EUR. A bill of 200 is complete, and a second later one of 400 gets 299. --control waits 5 s
between them. With --mesh the second is an exact amount to a Tallow address.
"""

import sys
import time

from operators import need
from outside import CONTROL, Wallet, allow_loopback_pointers, connect, pay, run, told


def case(net):
    c = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1.000"}', position_limits={"USD": "500", "EUR": "500"})
    allow_loopback_pointers(c.sender)
    need("a quote", lambda: c.quote("1"))
    wallet = Wallet(net, "EUR")
    connect(c.sender, c.receiver, wallet.answer, "EUR@york")
    need("the first bill", lambda: pay(c.sender, "first", to=wallet.open(200), amount="210")["state"] == "complete")
    time.sleep(5 if CONTROL else 1)
    to = {"to": c.receiver.address, "deliver": "400"} if "--mesh" in sys.argv else {"to": wallet.open(400)}
    payment = pay(c.sender, "second", amount="420", timeout_s=3, **to)
    return payment["state"] == "failed", "`failed`, with nothing sent", told(payment)


run(case)
