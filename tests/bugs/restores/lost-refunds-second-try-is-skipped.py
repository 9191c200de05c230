"""A refund fails at its payer's closed account, and its second try goes to another node. A restore loses both.

Both are repeated in their order, and the last again after the finish, as the guide says.
The control leaves out the failed one. With --same-node the second try goes to another account of the payer's node, which holds.
With --return it is the return of a screened payment.
"""

import sys

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, shop, c = net.line(3)
    open_account(a, "amina", "30")
    home = a if "--same-node" in sys.argv else c
    savings, _ = open_account(home, "savings")
    is_return = "--return" in sys.argv
    if is_return:
        shop.must("account", "screen", "main")
    paid = a.must("pay", shop.address, "30", "USD", "--refundable", "--account", "amina", "--json").json()
    a.must("account", "remove", "amina")
    first = ["review", "return", paid["id"]] if is_return else ["refund", paid["id"]]
    before, commands = shop.balance() + 30 * is_return, [first, [*first, "--to", savings]]
    back_up_once(shop)
    need("both tries", lambda: [shop.run(*it).code for it in commands] == [3, 0], 0)
    restore_site(shop)
    shop.must("token", "reset")
    need("a route", lambda: carries(shop, a) and carries(shop, c) and shop.quote(savings, "1"), 60)
    said = [shop.run(*it) for it in commands[control:]]
    shop.must("restore", "--finish")
    said.append(shop.run(*commands[1]))
    got, charged = home.balance("savings"), before - shop.balance()
    return got == charged == 30, (
        f"expected 30 refunded and charged; saw {got} and {charged}, with the exits {[it.code for it in said]}; "
        f"the repeat of the paid try said: {said[-2].last_line}"
    )


run(case)
