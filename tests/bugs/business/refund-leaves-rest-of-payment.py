"""A refund of a payment that is still arriving says `complete`, and the rest of that payment can never be refunded.

A refundable payment of 500 in pieces meets the shop's ceiling of 300, and waits. After a minute the shop refunds it. That
makes room, so the rest arrives under the same id. Every later refund says `complete` and exits 0, and the shop keeps the rest.
--control raises the ceiling in place of the early refund.
"""

import time
from decimal import Decimal

from firm import CONTROL, call, must, open_account, run
from operators import Network, need


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    shop, _ = open_account(b, "shop", ceiling="300")
    before = a.balance()
    order = {"key": "order", "to": shop, "amount": "500", "mode": "auto", "refundable": True, "timeout_s": 600}
    call(a, "POST", "/v1/accounts/main/payments?wait_s=1", order)
    need("a part", lambda: b.balance("shop") > 0)
    (entry,) = b.get("/v1/accounts/shop/history")["entries"]
    receipt = entry["received"]["id"]
    time.sleep(62)
    if not CONTROL:
        first = b.run("refund", receipt, "--account", "shop")
        print(f"early refund: exit {first.code}, {(first.out or first.err).splitlines()[0]}")
    must(b, "PUT", "/v1/accounts/shop", {"method": "USD@york"})
    need("the payment's end", lambda: a.get("/v1/accounts/main/payments/order")["state"] != "pending", 60)
    arrived = b.get(f"/v1/accounts/shop/receipts/{receipt}")["delivered"]
    for _ in range(2):
        last = b.run("refund", receipt, "--account", "shop")
        print(f"refund: exit {last.code}, {(last.out or last.err).splitlines()[0]}")
    kept = b.balance("shop")
    return (
        kept == Decimal(0) and a.balance() == before,
        f"all {arrived} of the receipt back with its payer, once the refund exits 0",
        f"exit {last.code}, the shop keeps {kept}, and the payer is {before - a.balance()} short",
    )


run(case)
