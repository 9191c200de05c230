"""A row fails at a closed account, and its second try pays another node. A restore loses both, and a row that was never sent.

The first run is repeated too often, and then the second. With --approval each order waits for a second person.
"""

import sys

from approvers import require_approval
from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    b, a, c = net.line(3)
    open_account(a, "firm", "500")
    (old, _), (new, _), (carol, _) = open_account(b, "bruno"), open_account(c, "bruno"), open_account(c, "carol")
    b.must("account", "remove", "bruno")
    approver = None

    def pay(rows: str, *options: str) -> int:
        def once() -> int:
            return a.pay_file(f"key,to,amount\n{rows}".encode(), "--account", "firm", *options).code

        code = once()
        while approver and (waiting := a.get("/v1/approvals")["waiting"]):
            for it in waiting:
                a.must("approve", it["id"], "--token", approver)
            need("their ends", lambda: not a.get("/v1/accounts/firm/payments")["payments"])
            if new not in rows or a.balance("firm") < 500:
                break
            code = once()
        return code

    first, second = f"bruno,{old},100 USD\n", f"bruno,{new},100 USD\n"
    back_up_once(a)
    need("both runs", lambda: (pay(first), pay(second, "--retry-failed")) == (3, 0), 0)
    b.must("account", "add", "bruno", "USD", "--reopen")
    if not control:
        restore_site(a)
        a.must("token", "reset")
        need("a route", lambda: carries(a, b) and carries(a, c) and a.quote(old, "1") and a.quote(new, "1"), 60)
    if "--approval" in sys.argv:
        approver = require_approval(a)
    last = f"{second}carol,{carol},50 USD\n"
    pay(first)
    pay(first, "--retry-failed")
    pay(first, "--retry-failed")
    pay(last, "--retry-failed")
    if not control:
        a.must("restore", "--finish")
    pay(last, "--retry-failed")
    saw = (pay(last), a.balance("firm"), b.balance("bruno"), c.balance("bruno"), c.balance("carol"))
    return saw == (
        0,
        350,
        0,
        100,
        50,
    ), f"expected each row to be paid and charged once; saw the exit and balances {saw}"


run(case)
