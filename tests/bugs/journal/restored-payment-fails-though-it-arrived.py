"""After a restore, a payment to a Tallow node ends as `failed`, though the lost books had delivered it.

Its backend repeats it under its key while the node's only peer is away. `failed` tells it to pay under a new key.
With --pending it waited for that peer in the backup, and its time has run out by the restore.
"""

import sys
import time
from decimal import Decimal
from typing import Any

from frame import run
from operators import Network, need, within
from restores import back_up_once, restore_site

TIMEOUT_S = 8
KINDS: dict[str, dict[str, Any]] = {
    "whole": {},
    "streamed": {"mode": "streamed", "packet": "1"},
    "exact": {"mode": "auto", "deliver": "7"},
    "remittance": {"mode": "atomic", "payee": {"name": "Ana"}},
}


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    before, is_pending = (a.balance(), b.balance()), "--pending" in sys.argv

    def send() -> list[Any]:
        order = {"to": b.address, "amount": "10", "timeout_s": TIMEOUT_S}
        path = "/v1/accounts/main/payments?wait_s=0"
        return [a.insist("POST", path, order | {"key": key} | more)[1] for key, more in KINDS.items()]

    def states() -> set[str]:
        return {payment["state"] for payment in send()}

    if is_pending:
        b.stop()
        need("the link to go", lambda: not a.peers()["b"]["up"])
        need("them to wait", lambda: states() == {"pending"})
    back_up_once(a)
    if is_pending:
        b.start()
    need("the payments", lambda: states() == {"complete"})

    b.stop()
    restore_site(a)
    send()
    time.sleep(TIMEOUT_S + 1)
    a.must("restore", "--finish")
    a.restart()
    b.start()
    within(20, lambda: "pending" not in states())
    told = [(payment["state"], Decimal(payment["delivered"])) for payment in send()]
    paid, got = before[0] - a.balance(), b.balance() - before[1]
    return told == [("complete", amount) for amount in (10, 10, 7, 10)] and round(paid, 2) == got == 37, (
        f"expected 37 to arrive and be charged; saw {[state for state, _ in told]}, {got} arrive, and {paid} charged"
    )


run(case)
