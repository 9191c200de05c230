"""The very same refund request, made again, sends back a later payment that nobody asked to refund.

A payer uses one address and shared secret for two payments, and its node leaves that connection open. The shop refunds the
first, of 10. The second, of 500, arrives. The shop's program repeats its request. --control pays the second on fresh details.
"""

import time

from firm import CONTROL, must, open_account, pay, run


def case(net):
    a, b = net.line(2)
    open_account(b, "shop")

    def send(key, amount, details):
        return pay(
            a, "main", key, details["destination_account"], amount, mode="auto", shared_secret=details["shared_secret"]
        )

    fresh = lambda: must(b, "POST", "/v1/accounts/shop/spsp")
    send("march", "10", details := fresh())
    receipt = must(b, "GET", "/v1/accounts/shop/history")["entries"][0]["received"]["id"]
    time.sleep(61)
    refund = f"/v1/accounts/shop/receipts/{receipt}/refund?to={a.address}"
    first = must(b, "POST", refund)
    send("april", "500", fresh() if CONTROL else details)
    again = must(b, "POST", refund)
    seen = f"the refund sent {first['sent']}, and its repeat {again['sent']}; the shop has {b.balance('shop')}"
    return b.balance("shop") == 500, "the shop to keep 500", seen


run(case)
