"""Once one review has been returned, `_node` takes a fee like any account. Later returns pay it.

--control sets no fee on `_node`.
"""

from firm import CONTROL, call, must, open_account, pay, run


def case(net):
    a, b = net.line(2)
    shop, _ = open_account(a, "shop")
    must(a, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    first, large = (
        f"/v1/accounts/shop/reviews/{pay(b, 'main', it, shop, it, refundable=True)['id']}" for it in ("5", "60")
    )
    must(a, "POST", f"{first}/return")
    if not CONTROL:
        call(a, "PUT", "/v1/accounts/_node/fee", {"share_ppm": 10000, "credit_to": "main"})
    back = must(a, "POST", f"{large}/return")["payment"]["delivered"]
    return back == "60.00", "60.00 back", f"{back} back"


run(case)
