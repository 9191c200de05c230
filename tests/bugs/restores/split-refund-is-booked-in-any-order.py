"""A refund of 30 stops at its payer's ceiling, and the rest goes to another node. A restore loses both requests.

They are repeated last first, and again after the finish. The control repeats them in their order.
"""

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, shop, c = net.line(3)
    open_account(a, "amina", "30", ceiling="30")
    savings, _ = open_account(c, "savings")
    paid = a.must("pay", shop.address, "30", "USD", "--auto", "--refundable", "--account", "amina", "--json").json()
    a.must("deposit", "10", "USD", "--account", "amina")
    before, commands = shop.balance(), [["refund", paid["id"]], ["refund", paid["id"], "--to", savings]]

    back_up_once(shop)
    need("both tries", lambda: [shop.run(*it).code for it in commands] == [5, 0], 0)
    restore_site(shop)
    shop.must("token", "reset")
    need("a route", lambda: carries(shop, a) and carries(shop, c) and shop.quote(savings, "1"), 60)
    codes = [shop.run(*it).code for it in (commands if control else commands[::-1])]
    shop.must("restore", "--finish")
    codes += [shop.run(*it).code for it in commands]
    got, charged = a.balance("amina") - 10 + c.balance("savings"), before - shop.balance()
    return got == charged == 30, f"expected 30 refunded and charged; saw {got} and {charged}, with the exits {codes}"


run(case)
