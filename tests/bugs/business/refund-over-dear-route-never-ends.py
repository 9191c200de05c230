"""No refund or screening return can cross a route whose fees come to over 2%: they cannot state a minimum or a slippage.

a pays c through b, whose fee is 2.5%, with a stated minimum. c refunds one payment and returns another.
--control gives b a fee of 1.5%.
"""

from firm import CONTROL, must, open_account, pay, run
from operators import link, need


def case(net):
    hub = net.hub("york", "USD:2")
    a, b, c = (net.node(name, hub, "10000 USD") for name in "abc")
    b.put("/v1/fee", {"fee_ppm": 15000 if CONTROL else 25000})
    b.restart()
    link(a, b, "1000 USD")
    link(b, c, "1000 USD")
    need("routes", lambda: a.quote(c.address, "1") and c.quote(a.address, "1"))
    shop, _ = open_account(c, "shop")
    amina, _ = open_account(c, "amina")
    must(c, "PUT", "/v1/accounts/amina/screening", {"screened": True})
    sale, gift = (pay(a, "main", to[-5:], to, "50", minimum="48", refundable=True) for to in (shop, amina))
    need("both payments", lambda: sale["state"] == gift["state"] == "complete", 0)
    terms = "" if CONTROL else "?slippage_ppm=50000"
    refund = must(c, "POST", f"/v1/accounts/shop/receipts/{sale['id']}/refund{terms}")
    review = must(c, "POST", f"/v1/accounts/amina/reviews/{gift['id']}/return{terms}")
    seen = f"refund {refund['state']} ({refund['failure']}), review {review['state']}"
    held = (refund["state"], review["state"]) == ("complete", "returned")
    return held, "refund complete, review returned", f"{seen}, {c.balance('_node')} in _node"


run(case)
