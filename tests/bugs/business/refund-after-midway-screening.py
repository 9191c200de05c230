"""A receipt that was screened midway is refunded only in part, and the rest can never be refunded.

100 of 300 arrive and stick at a ceiling. The account is screened and the ceiling lifted, so 200 are held. The shop
refunds the payment; the operator then releases the 200; the shop refunds again. With --control the release comes first.
"""

import time
from decimal import Decimal

from firm import CONTROL, must, open_account, run
from operators import need


def case(net):
    a, b = net.line(2)
    address, _ = open_account(b, "shop", ceiling="100")
    order = {"key": "k", "to": address, "amount": "300", "mode": "auto", "refundable": True}
    first = must(a, "POST", "/v1/accounts/main/payments?wait_s=2", order)
    need("a part to arrive", lambda: Decimal(first["delivered"]) > 0, 0)
    must(b, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    open_account(b, "shop")
    id = must(a, "POST", "/v1/accounts/main/payments", order)["id"]
    time.sleep(1)

    def refund():
        done = b.run("refund", id, "--account", "shop")
        print(f"refund exits {done.code}: {' / '.join((done.out + done.err).splitlines())}")
        return done.code

    if not CONTROL:
        refund()
    must(b, "POST", f"/v1/accounts/shop/reviews/{id}/release")
    codes = [refund(), refund()]
    back = a.balance() - 9700
    return (
        back == 300,
        "all 300 back with the payer",
        f"{back} back, {b.balance('shop')} with the shop, and exits {codes} after the release",
    )


run(case)
