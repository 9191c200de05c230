"""When the operator stops a payment of which a part has arrived, its receipt is never closed, so it can never be refunded.

An `auto` payment of 500 USD uses up the last 200 of a hold while the hub is down. `cancel` refuses, and says to ask for a refund,
so the payer's operator abandons it. --control lets the payment run out of time instead.
"""

from decimal import Decimal

from firm import CONTROL, call, must, open_account, run
from operators import need, within


def case(net):
    a, b = net.line(2)
    address, token = open_account(b, "shop")
    net.main_hub.stop()
    a.pay(b.address, "800", mode="auto")
    order = {"key": "k", "to": address, "amount": "500", "mode": "auto", "refundable": True, "timeout_s": 6}
    path = "/v1/accounts/main/payments"
    must(a, "POST", f"{path}?wait_s=3", order)
    need("a part to arrive", lambda: Decimal(a.get(f"{path}/k")["delivered"]) > 0)
    if not CONTROL:
        must(a, "POST", f"{path}/k/abandon")
    need("the payment to end", lambda: a.get(f"{path}/k")["state"] == "partial")
    payment = a.get(f"{path}/k")
    net.main_hub.start()

    receipt = f"/v1/accounts/shop/receipts/{payment['id']}"
    within(65, lambda: b.get(receipt)["closed"])
    status, answer = call(b, "POST", f"{receipt}/refund", token=token)
    seen = f"{status} {answer.get('state') or answer['error']['message']!r}, with closed = {b.get(receipt)['closed']}"
    return (
        answer.get("state") == "complete",
        f"a refund of the {payment['delivered']} USD of a payment that has ended",
        seen,
    )


run(case)
