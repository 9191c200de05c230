"""A swap is pending in the backup, and is cancelled in the lost window. The restored node restarts, and nobody repeats it.

With --cancel the cancellation is repeated before the finish, and the order after it.
"""

import sys

from at_home import cancel_is_honest
from firm import must, run
from operators import carries, link, need, within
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
    maker.must("maker", "pause")
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    back_up_once(a)
    first = must(a, "POST", f"{PAYMENTS}/k/cancel")
    maker.must("maker", "resume")
    restore_site(a)
    a.must("token", "reset")
    a.restart()
    need("the link", lambda: carries(a, maker), 60)
    if "--cancel" in sys.argv:
        need("an honest answer to the cancel", lambda: cancel_is_honest(a, f"{PAYMENTS}/k"), 0)
    a.must("restore", "--finish")
    has_ended = within(20, lambda: a.get(f"{PAYMENTS}/k")["state"] != "pending")
    again = must(a, "POST", PAYMENTS, order)
    return (
        has_ended and first["state"] == again["state"] == "failed" and a.balance("shop") == 0,
        "it to fail",
        f"{first['state']} with {first['delivered']} delivered, and then {again['state']} ({again['failure']}); the shop has {a.balance('shop')}",
    )


run(case)
