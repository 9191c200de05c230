"""A part-paid payment between two accounts of one node is abandoned, and its receipt is never closed.

The payment of 400 waits at a ceiling of 150. `--abandon` ends it as `partial`, but the receiver goes on showing it as still
arriving, and no last `payment_received` says `closed`. --control lets it end by its timeout.
"""

from firm import CONTROL, call, open_account, run
from operators import Network, need, within


def case(net: Network) -> tuple[bool, str, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    shop, _ = open_account(a, "shop", ceiling="150")
    order = {"key": "rent", "to": shop, "amount": "400", "mode": "auto", "timeout_s": 3 if CONTROL else 600}
    call(a, "POST", "/v1/accounts/main/payments?wait_s=1", order)
    payment = lambda: a.get("/v1/accounts/main/payments/rent")
    need("a part", lambda: a.balance("shop") > 0)
    if not CONTROL:
        a.run("payment", "rent", "--abandon")
    need("its end", lambda: payment()["state"] == "partial")
    is_closed = within(15, lambda: a.get(f"/v1/accounts/shop/receipts/{payment()['id']}")["closed"])
    return is_closed, "a closed receipt, since the payment has ended", f"`partial`, and closed: {is_closed}"


run(case)
