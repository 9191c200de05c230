"""A payment in pieces that the operator abandons ends `partial` without closing its receipt, so it can never be refunded.

With --control the same payment is stopped by freezing its account, and the refund works.
"""

import sys
import time

from operators import SetupError, need, network

try:
    with network() as net:
        a, b = net.line(2, hold="3000 USD")
        b.open_account("shop", "USD")
        to, payment = b.get("/v1/accounts/shop")["address"], "/v1/accounts/main/payments/rent"
        order = {
            "key": "rent",
            "to": to,
            "amount": "5000",
            "deliver": "4000",
            "packet": "0.1",
            "mode": "auto",
            "refundable": True,
            "timeout_s": 600,
        }
        a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
        while not b.balance("shop"):
            pass
        if "--control" in sys.argv:
            a.put("/v1/accounts/main/freeze", {"frozen": True})
        else:
            a.api("POST", f"{payment}/abandon")
        need("the payment to end", lambda: a.get(payment)["state"] not in ("pending", "abandoned"))
        if (paid := a.get(payment))["state"] != "partial":
            raise SetupError(f"the payment was not stopped partway: {paid['state']}")
        time.sleep(3 if "--control" in sys.argv else 65)
        status, refund = b.api("POST", f"/v1/accounts/shop/receipts/{paid['id']}/refund")
        closed = b.get(f"/v1/accounts/shop/receipts/{paid['id']}")["closed"]
        print(
            f"expected: a closed receipt and a refund; seen: partial ({paid['failure']['message']}), delivered {paid['delivered']},",
            f"closed {closed}, refund {status} {refund.get('state') or refund['error']['message']}",
        )
        sys.exit(0 if refund.get("state") == "complete" else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
