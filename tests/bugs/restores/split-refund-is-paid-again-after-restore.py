"""A refund of 30 stops at its payer's ceiling, and the rest goes to a second address. A restore loses both requests.

Both are repeated with the address that the refund was last sent to, as the guide says. The control has no restore.
"""

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, shop = net.line(2)
    open_account(a, "amina", "30", ceiling="30")
    savings, _ = open_account(a, "savings")
    paid = a.must("pay", shop.address, "30", "USD", "--auto", "--refundable", "--account", "amina", "--json").json()
    a.must("deposit", "10", "USD", "--account", "amina")

    def refunded():
        return a.balance("amina") - 10 + a.balance("savings")

    back_up_once(shop)
    need("a part of the refund", lambda: shop.run("refund", paid["id"]).code == 5, 0)
    shop.must("refund", paid["id"], "--to", savings)
    need("the whole refund", lambda: refunded() == 30, 0)
    if not control:
        restore_site(shop)
        shop.must("token", "reset")
        need("a route", lambda: carries(shop, a) and shop.quote(savings, "1"), 60)
    again = [shop.run("refund", paid["id"], "--to", savings) for _ in range(2)]
    said = [(it.code, it.out.partition(" (key")[0] or it.last_line) for it in again]
    return refunded() == 30, f"expected 30 to be refunded; saw {refunded():.2f}, after {said}"


run(case)
