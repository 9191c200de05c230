"""A payment to a wallet address has brought a part when its receiving account is closed. The account is then reopened.

In the control the account stays open, and the payment ends in part at its timeout.
"""

from decimal import Decimal

from frame import run
from operators import Network, need, within
from outside import allow_loopback_pointers, api_url


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    terms = {"method": "USD@york", "ceiling": "30", "interledger": {"spsp": True}}
    b.put("/v1/accounts/shop", terms)
    order = {
        "key": "k",
        "to": f"{api_url(b)}/pay/shop",
        "amount": "100",
        "packet": "10",
        "mode": "auto",
        "timeout_s": 6,
    }
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("a part", lambda: b.balance("shop") >= Decimal(30))
    if not control:
        b.must("account", "remove", "shop")
    _, payment = a.api("POST", "/v1/accounts/main/payments", order)
    need("a partial payment", lambda: payment["state"] == "partial", 0)
    b.put("/v1/accounts/shop", terms | {"reopen": True})

    def receipt() -> dict:
        return b.get("/v1/accounts/shop/history?kind=received")["entries"][0]["received"]

    held = within(20, lambda: receipt()["closed"])
    seen = {field: receipt().get(field) for field in ("delivered", "closed", "short", "intended")}
    return held and seen[
        "short"
    ], f"expected a closed, short receipt for a partial {payment['sent']} of 100; saw {seen}"


run(case)
