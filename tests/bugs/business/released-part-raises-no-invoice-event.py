"""Money that is credited to an invoice raises no invoice event, and the invoice names no payment, if another part is screened.

Two payers each pay 30 of a screened shop's invoice of 100 by its URL. The second part is returned, and the first released.
--control releases both.
"""

import time

from firm import CONTROL, must, run
from operators import need
from outside import allow_loopback_pointers, open_invoice, pay


def case(net):
    a, b = net.line(2)
    allow_loopback_pointers(a)
    events = []
    hook = net.serve(lambda body: events.extend(body["events"]) or 200)
    b.add_settings(f'[webhooks.shop]\nurl = "{hook}"\nsecret = "0123456789abcdef0123"')
    b.restart()
    need("a payment", lambda: a.pay(b.address, "1").complete)
    url, invoice = open_invoice(b, "100")
    must(b, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    for key in ("first", "second"):
        pay(a, key, to=url, amount="30", minimum="30")
        time.sleep(0.1)
    first, second = (f"/v1/accounts/shop/reviews/{it['id']}" for it in b.get("/v1/reviews")["reviews"])
    must(b, "POST", f"{second}/release" if CONTROL else f"{second}/return?to={a.address}")
    must(b, "POST", f"{first}/release")
    time.sleep(2)
    told = [(it["type"], it["data"]["received"]) for it in events if it["type"].startswith("invoice")]
    now = invoice()
    seen = f"the shop has {b.balance('shop')}; the invoice has received {now['received']}, by the payment {now['payment']}; events {told}"
    return told[-1] == ("invoice_partly_paid", now["received"]), "invoice_partly_paid with what was received", seen


run(case)
