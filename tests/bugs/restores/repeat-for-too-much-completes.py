"""A payment of 80 is lost in a restore. Its key is repeated for 120, and then for 80.

With --exact the amounts are those that are to arrive. In the control only the right order is repeated.
"""

import sys

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "1000")

    def pay(wage: str) -> str | None:
        sums = {"amount": "150", "deliver": wage} if "--exact" in sys.argv else {"amount": wage}
        return a.insist("POST", "/v1/accounts/firm/payments", {"key": "wage", "to": b.address} | sums)[1].get("state")

    back_up_once(a)
    need("the payment", lambda: pay("80") == "complete", 0)
    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, b) and a.quote(b.address, "1"), 60)
    saw = ("failed" if control else pay("120"), pay("80"), a.balance("firm"))
    return saw == ("failed", "complete", 920), f"expected only the order for 80 to complete, and 920 left; saw {saw}"


run(case)
