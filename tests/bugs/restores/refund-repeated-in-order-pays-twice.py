"""A refund fails at its payer's closed account, and `--to` sends it to another at that node.

A restore loses both requests, and they are repeated in their order. In the control only the second is repeated.
"""

from firm import open_account, pay
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, shop = net.line(2)
    open_account(a, "amina", "100")
    savings, _ = open_account(a, "savings")
    refund = ["refund", pay(a, "amina", "order", shop.address, "100", refundable=True)["id"]]
    a.must("account", "remove", "amina")
    commands = [refund, [*refund, "--to", savings]]

    back_up_once(shop)
    need("both tries", lambda: [shop.run(*it).code for it in commands] == [3, 0], 0)
    restore_site(shop)
    shop.must("token", "reset")
    need("a route", lambda: carries(shop, a) and shop.quote(savings, "1"), 60)
    codes = [shop.run(*it).code for it in commands[control:]]
    return a.balance("savings") == 100, f"expected a refund of 100; saw {a.balance('savings')}, with the exits {codes}"


run(case)
