"""If an account is screened while a payment is arriving, `payment_received` reports the held part as delivered, also once it is returned.

100 USD of 300 arrive and stick at a ceiling. The account is screened, the ceiling is lifted, and the other 200 are held and
returned. --control screens the account from the start.
"""

import time
from decimal import Decimal

from firm import CONTROL, must, open_account, run
from operators import need


def case(net):
    a, b = net.line(2)
    address, _ = open_account(b, "shop", ceiling="100")
    events = []
    url = net.serve(lambda body: events.extend(body["events"]) or 200)
    b.add_settings(f'[webhooks.shop]\nurl = "{url}"\nsecret = "0123456789abcdef"\naccount = "shop"')
    must(b, "PUT", "/v1/accounts/shop/screening", {"screened": CONTROL})
    order = {"key": "k", "to": address, "amount": "300", "mode": "auto", "refundable": True}
    first = must(a, "POST", "/v1/accounts/main/payments?wait_s=2", order)
    need("a part to arrive", lambda: Decimal(first["delivered"]) > 0, 0)
    must(b, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    open_account(b, "shop")
    must(b, "POST", f"/v1/accounts/shop/reviews/{must(a, 'POST', '/v1/accounts/main/payments', order)['id']}/return")
    time.sleep(2)
    totals = [Decimal(event["data"]["delivered"]) for event in events if event["type"] == "payment_received"]
    has = b.balance("shop")
    return (
        max(totals, default=0) <= has,
        f"no payment_received above the {has} USD that the account got",
        f"delivered = {[str(it) for it in totals[-3:]]}",
    )


run(case)
