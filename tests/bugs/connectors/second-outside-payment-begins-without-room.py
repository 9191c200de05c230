"""Of two payments in a row to an outside receiver, with no set sum to deliver, the second begins though the first took its room.

The only maker may sell 500 EUR. 200 is complete, and a second later 400 ends in part. --control waits 5 s between them.
"""

import time

from operators import need
from outside import CONTROL, Wallet, allow_loopback_pointers, connect, pay, run, told


def case(net):
    c = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1.000"}', position_limits={"USD": "500", "EUR": "500"})
    allow_loopback_pointers(c.sender)
    need("a quote", lambda: c.quote("1"))
    wallet = Wallet(net, "EUR")
    connect(c.sender, c.receiver, wallet.answer, "EUR@york")
    need("the first", lambda: pay(c.sender, "first", to=wallet.open(), amount="200")["state"] == "complete")
    time.sleep(5 if CONTROL else 1)
    payment = pay(c.sender, "second", to=wallet.open(), amount="400", timeout_s=3)
    return payment["state"] == "failed", "`failed`, with nothing sent", told(payment)


run(case)
