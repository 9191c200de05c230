"""If screening begins in mid-payment and the held part is returned, no event says that the payment which the account keeps has closed.

100 USD of 300 arrive and stick at a ceiling. The rest is held and returned. --control releases it.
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
    order = {"key": "k", "to": address, "amount": "300", "mode": "auto", "refundable": True}
    first = must(a, "POST", "/v1/accounts/main/payments?wait_s=2", order)
    need("a part to arrive", lambda: Decimal(first["delivered"]) > 0, 0)
    must(b, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    open_account(b, "shop")
    payment = must(a, "POST", "/v1/accounts/main/payments", order)["id"]
    must(b, "POST", f"/v1/accounts/shop/reviews/{payment}/{'release' if CONTROL else 'return'}")
    time.sleep(2)
    last = [event["data"] for event in events if event["type"] == "payment_received"][-1]
    receipt = b.get(f"/v1/accounts/shop/receipts/{payment}")
    return (
        last["closed"],
        "a last payment_received with closed",
        f"closed {last['closed']} in it, and {receipt['closed']} in the receipt",
    )


run(case)
