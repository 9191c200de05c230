"""The operator pays from a shop under the keys of two receipts' refunds, and then refunds both twice.

For the first receipt, two payments go elsewhere, one of them with a refund's memo. For the second, 30 go to the payer.
In the control they have other keys, and all go elsewhere.
"""

from firm import must, open_account
from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    to, _ = open_account(b, "shop", "50")
    payment = {"to": to, "amount": "100", "refundable": True}
    first, second = (must(a, "POST", "/v1/accounts/main/payments", payment | {"key": key})["id"] for key in "kl")
    start, before = "other" if control else "refund", a.balance()
    orders = [
        {"key": f"{start}:{first}:1", "to": b.address, "amount": "1"},
        {"key": f"{start}:{first}:2", "to": b.address, "amount": "1", "memo": f"refund of {first}"},
        {"key": f"{start}:{second}:1", "to": b.address if control else a.address, "amount": "30"},
    ]
    codes = []
    for _ in range(2):
        for order in orders:
            must(b, "POST", "/v1/accounts/shop/payments", order)
        b.restart()
        codes += [b.run("refund", id, "--account", "shop").code for id in (first, second)]
    expected, seen = ([0] * 4, 200, 18 if control else 48), (codes, a.balance() - before, b.balance("shop"))
    return seen == expected, f"expected {expected}; saw {seen}"


run(case)
