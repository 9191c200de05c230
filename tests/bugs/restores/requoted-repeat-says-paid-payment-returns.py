"""A firm quote and its payment are lost, and the backend repeats both under their keys. The price is now 0.5% better.

The repeat is answered "The receiver gets nothing ... To pay again, use a new key", though the payee has all that was promised.
With --ordinary the quote is not firm, the price is 2.5% better, and the repeat overstates what arrived.
In the control the price has not moved.
"""

import sys
import time
from decimal import Decimal

from frame import run
from operators import Network, need, within
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a, b, is_ordinary = way.sender, way.receiver, "--ordinary" in sys.argv
    net.hubs[0].must("ledger", "deposit", a.invite, "2000", "USD")
    need("a budget", lambda: a.run("budget", "set", "1000", "USD").code == 0)
    back_up_once(a)

    def checkout():
        quote = a.must("quote", b.address, "100", "USD", "--json", *([] if is_ordinary else ["--firm", "--key", "q"]))
        return a.run("pay", b.address, "100", "USD", "--quote", quote.json()["id"], "--key", "k", "--timeout", "5")

    need("the payment", lambda: checkout().code == 0)
    restore_site(a)
    a.must("token", "reset")
    if not control:
        way.feed.prices = '{"EUR": "0.975"}' if is_ordinary else '{"EUR": "0.995"}'
    time.sleep(3)
    need("a quote", lambda: way.quote("100"), 60)
    again = checkout()
    a.must("restore", "--finish")
    within(40, lambda: a.get("/v1/accounts/main/payments/k")["state"] == "complete")
    end = a.get("/v1/accounts/main/payments/k")
    return end["state"] == "complete" and Decimal(end["delivered"]) == b.balance() - 10000, (
        f"expected the repeat to complete, since the payee has {b.balance() - 10000}; it exits {again.code} "
        f"({again.last_line}), and 40 s after the finish is {end['state']}, {end['outcome']}, delivered {end['delivered']}"
    )


run(case)
