"""A restore loses a swap to the same node that stated its minimum. The price falls 2%, and it is repeated under its key.

In the control the price stays.
"""

from frame import run
from operators import Network, carries, link, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a = way.sender
    net.hubs[0].deposit(a, "5000 EUR")
    link(a, way.maker, "1000 EUR@york")
    shop = a.open_account("shop", "EUR")
    need("a quote", lambda: a.quote(shop, "100"))
    back_up_once(a)
    pay = ("pay", shop, "100", "USD", "--min", "99", "--key", "k", "--timeout", "10")
    a.must(*pay)
    if not control:
        way.feed.prices = '{"EUR": "1.02"}'
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, way.maker), 60)
    need("the price", lambda: (it := a.quote(shop, "100")) and (it >= 99) == control, 60)
    again = a.run(*pay)
    return a.balance("shop") >= 99, f"expected the shop to have 99 again; saw {a.balance('shop')}: {again.last_line}"


run(case)
