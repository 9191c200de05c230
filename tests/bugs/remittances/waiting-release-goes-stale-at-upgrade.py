"""The release of a screened payment with a memo waits for approval while its node is upgraded from 7ee4699c.

In the control the payment has no memo.
"""

from approvers import require_approval, waiting
from firm import open_account, pay
from frame import run
from operators import Network, need
from releases import on_released, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        a, b = net.line(2)
        to, _ = open_account(b, "shop")
        b.must("account", "screen", "shop")
        sent = pay(a, "main", "rent", to, "20", memo="" if control else "May")
        ann = require_approval(b)
        print(b.run("review", "release", sent["id"], "--account", "shop").last_line)
        request = waiting(b)
    upgrade(b)
    need("the node", b.ready, 60)
    status, answer = b.run("approve", request, "--token", ann).code, b.get(f"/v1/approvals/{request}")
    balance = b.balance("shop")
    return balance == 20, f"expected 20 to be released; saw exit {status}, the request {answer['state']}, and {balance}"


run(case)
