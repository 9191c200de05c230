"""A row fails while its node is down, and its second try pays another node. A restore loses both, and the first is back.

The first run is repeated during the restore, and waits for approval, which comes after `restore --finish`.
With --restart it is approved before, while its receiver is down, and the node restarts. The control approves before.
"""

import signal
import sys

from approvers import require_approval
from firm import open_account
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    b, a, c = net.line(3)
    open_account(a, "firm", "500")
    (old, _), (new, _) = open_account(b, "bruno"), open_account(c, "bruno")
    ann = require_approval(a)

    def pay(to: str, *options: str) -> None:
        a.pay_file(f"key,to,amount\nbruno,{to},100 USD\n".encode(), "--account", "firm", "--timeout", "10", *options)

    def approve(waits: bool = True) -> None:
        for it in a.get("/v1/approvals")["waiting"]:
            a.must("approve", it["id"], "--token", ann)
        within(20 if waits else 2, lambda: waits and not a.get("/v1/accounts/firm/payments")["payments"])

    back_up_once(a)
    b.stop()
    need("the link to go", lambda: not a.peers()[b.name]["up"])
    pay(old)
    approve()
    pay(new, "--retry-failed")
    approve()
    need("the second try", lambda: c.balance("bruno") == 100)
    b.start()
    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, b) and carries(a, c) and a.quote(old, "1"), 60)
    pay(old)
    if control:
        approve()
    elif "--restart" in sys.argv:
        b.stop()
        need("the link to go", lambda: not a.peers()[b.name]["up"])
        approve(False)
        a.stop(signal.SIGTERM)
        a.start()
        b.start()
    else:
        a.must("restore", "--finish")
        approve()
    within(10, lambda: b.balance("bruno") > 0)
    got = b.balance("bruno") + c.balance("bruno")
    return (
        got == 100,
        f"expected a row of 100 to be paid once; {got} arrived, and {500 - a.balance('firm')} was charged",
    )


run(case)
