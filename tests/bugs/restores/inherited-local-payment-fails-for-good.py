"""A swap is pending in the backup, and completes in the lost window. It is repeated under its key, as the guide says.

In the control the backup is older than the swap.
"""

from firm import CONTROL, must, run
from operators import carries, link, need
from restores import back_up_once, restore_site

PAYMENTS = "/v1/accounts/main/payments"


def case(net):
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a, maker = way.sender, way.maker
    net.hubs[0].deposit(a, "5000 EUR")
    link(a, maker, "1000 EUR@york")
    shop = a.open_account("shop", "EUR")
    need("a quote", lambda: a.quote(shop, "100"))
    order = {"key": "k", "to": shop, "amount": "100", "minimum": "98", "timeout_s": 120}
    if CONTROL:
        back_up_once(a)
    maker.must("maker", "pause")
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    if not CONTROL:
        back_up_once(a)
    maker.must("maker", "resume")
    first = must(a, "POST", PAYMENTS, order)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, maker), 60)
    again = must(a, "POST", PAYMENTS, order)
    return (
        first["state"] == again["state"] == "complete",
        "the repeat to make the lost payment again",
        f"{first['state']} with {first['delivered']} delivered, and then {again['state']} ({again['failure']}); the shop has {a.balance('shop')}",
    )


run(case)
