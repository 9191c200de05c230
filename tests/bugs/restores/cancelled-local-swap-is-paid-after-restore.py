"""A swap to the same node is pending in the backup. In the lost window its client asks again, and then cancels it.

Both requests are repeated in their order, and the operator gives what is listed to `--send`, as the guide says.
In the control the backup has the cancellation.
"""

from at_home import cancel_is_honest
from firm import CONTROL, must, run
from operators import carries, link, need, within
from restores import back_up_once, restore_site
from unbacked import decide_all

PAYMENTS = "/v1/accounts/main/payments"


def case(net):
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a, maker = way.sender, way.maker
    net.hubs[0].deposit(a, "5000 EUR")
    link(a, maker, "1000 EUR@york")
    shop = a.open_account("shop", "EUR")
    need("a quote", lambda: a.quote(shop, "100"))
    order = {"key": "k", "to": shop, "amount": "100", "minimum": "98", "timeout_s": 120}

    def window():
        must(a, "POST", f"{PAYMENTS}?wait_s=2", order)
        return a.get(f"{PAYMENTS}/k")["state"] if cancel_is_honest(a, f"{PAYMENTS}/k") else "wrongly answered"

    maker.must("maker", "pause")
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    if not CONTROL:
        back_up_once(a)
    first = window()
    if CONTROL:
        back_up_once(a)
    maker.must("maker", "resume")
    restore_site(a)
    a.must("token", "reset")
    need("a price", lambda: carries(a, maker) and a.quote(shop, "100"), 60)
    repeated = window()
    a.must("restore", "--finish")
    decide_all(a, "--send")
    has_failed = within(20, lambda: a.get(f"{PAYMENTS}/k")["state"] == "failed")
    again = window()
    return (
        has_failed
        and first == again == "failed"
        and repeated in ("failed", *["pending"] * (not CONTROL))
        and a.balance("shop") == 0,
        "a cancelled payment to stay failed",
        f"{first}, then {repeated}, and then {again}; the shop has {a.balance('shop')}",
    )


run(case)
