"""An account uses the key of a refund's try alone and in a batch, and keys that only look like one.

--operator: the operator's token sends the batch, which is paid, and is no part of the refund.
In the control it uses only the latter keys.
"""

import json
import sys

from firm import call, must, open_account
from frame import run
from operators import Network

PAYMENTS = "/v1/accounts/shop/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    to, token = open_account(b, "shop", "50")
    payment = {"key": "k", "to": to, "amount": "100", "refundable": True}
    id = must(a, "POST", "/v1/accounts/main/payments", payment)["id"]

    def order(key: str) -> dict[str, str]:
        return {"key": key, "to": b.address, "amount": "1"}

    kept = [] if control else [f"refund:{id}:1", f"refund:{id}:2"]
    free = ["refund:order-17:1", f"refund:{id}", f"refund:{id}:first"]
    statuses = [call(b, "POST", PAYMENTS, order(key), token)[0] for key in kept + free]
    for key in kept:
        if "--operator" in sys.argv:
            b.request("POST", "/v1/accounts/shop/batches", json.dumps(order(key)).encode() + b"\n")
        else:
            call(b, "POST", "/v1/accounts/shop/batches", order(key), token)
    before = a.balance()
    codes = [b.run("refund", id, "--account", "shop").code for _ in range(2)]
    own = len(kept) if "--operator" in sys.argv else 0
    expected = ([400] * len(kept) + [200] * len(free), [0, 0], 100, 47 - own)
    seen = (statuses, codes, a.balance() - before, b.balance("shop"))
    return seen == expected, f"expected {expected}; saw {seen}"


run(case)
