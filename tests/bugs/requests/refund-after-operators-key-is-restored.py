"""The operator pays elsewhere under a refund's first key, and then refunds. A restore loses both, and both are repeated.

With --refund-first they are repeated in the other order. In the control the payment has another key.
"""

import sys

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, shop, c = net.line(3)
    open_account(a, "amina", "30")
    supplier, _ = open_account(c, "supplier")
    id = a.must("pay", shop.address, "30", "USD", "--refundable", "--account", "amina", "--json").json()["id"]
    commands = [["pay", supplier, "5", "USD", "--key", "other" if control else f"refund:{id}:1"], ["refund", id]]
    before = shop.balance()
    back_up_once(shop)
    for command in commands:
        shop.must(*command)
    restore_site(shop)
    shop.must("token", "reset")
    need("a route", lambda: carries(shop, a) and carries(shop, c), 60)
    codes = [shop.run(*it).code for it in (commands[::-1] if "--refund-first" in sys.argv else commands)]
    shop.must("restore", "--finish")
    codes.append(shop.run("refund", id).code)
    seen = a.balance("amina"), c.balance("supplier"), before - shop.balance(), codes[-1]
    return seen == (30, 5, 35, 0), f"expected (30, 5, 35, 0); saw {seen}, with the exits {codes}"


run(case)
