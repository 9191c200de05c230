"""A payment of 80 to a node on 7ee4699c is lost in a restore. Its key is repeated for 120, and then for 80.

In the control only the right order is repeated.
"""

from firm import open_account
from frame import run
from operators import Network, carries, need
from releases import on_released, upgrade
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        a, b = net.line(2)
    upgrade(a)
    need("the upgrade", a.ready)
    open_account(a, "firm", "1000")

    def pay(wage: str) -> str | None:
        return a.insist("POST", "/v1/accounts/firm/payments", {"key": "wage", "to": b.address, "amount": wage})[1].get(
            "state"
        )

    back_up_once(a)
    need("the payment", lambda: pay("80") == "complete")
    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, b) and a.quote(b.address, "1"), 60)
    saw = ("failed" if control else pay("120"), pay("80"), a.balance("firm"))
    return saw == ("failed", "complete", 920), f"expected only the order for 80 to complete, and 920 left; saw {saw}"


run(case)
