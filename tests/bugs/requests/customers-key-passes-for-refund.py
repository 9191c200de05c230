"""An account pays itself under the key that a receipt's refund would use. The operator then refunds that receipt.

In the control the account uses another key.
"""

from firm import call, must, open_account
from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    to, token = open_account(b, "shop")
    id = must(a, "POST", "/v1/accounts/main/payments", {"key": "k", "to": to, "amount": "100", "refundable": True})[
        "id"
    ]
    own = {"key": "other" if control else f"refund:{id}:1", "to": to, "amount": "100"}
    call(b, "POST", "/v1/accounts/shop/payments", own, token)
    before = a.balance()
    said = [b.run("refund", id, "--account", "shop") for _ in range(2)][-1]
    back = a.balance() - before
    return (said.code == 0) == (back == 100), (
        f"expected the refund to succeed just if the payer gets 100; saw exit {said.code} ({said.out.splitlines()[:1]}), "
        f"the payer got {back}, and the shop has {b.balance('shop')}"
    )


run(case)
