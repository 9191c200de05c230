"""An approved payroll arrives in a restore's lost window. Its repeat waits, and the approver rejects it, having approved it before.

After the finish the file is run with --retry-failed, as the guide says. In the control she approves the repeat.
"""

from approvers import require_approval
from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    _, owner = open_account(a, "firm", "500")
    to, _ = open_account(b, "bruno")
    ann = require_approval(a)

    def pay(*more: str):
        return a.pay_file(
            f"key,to,amount\n1,{to},60 USD\n2,{to},40 USD\n".encode(), "--key", "may", "--account", "firm", *more
        )

    def decide(how: str) -> None:
        listed = a.get("/v1/approvals")
        for it in listed.get("files") or listed["waiting"]:
            a.must(how, it["id"], "--token", ann)
        need(
            "their ends",
            lambda: not a.get("/v1/approvals")["waiting"] and not a.get("/v1/accounts/firm/payments")["payments"],
        )

    back_up_once(a)
    pay()
    decide("approve")
    need("the payroll", lambda: b.balance("bruno") == 100)
    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, b) and a.quote(to, "1"), 60)
    pay()
    decide("approve" if control else "reject")
    a.must("restore", "--finish")
    last = pay("--retry-failed", "--token", owner)
    got, charged = b.balance("bruno"), 500 - a.balance("firm")
    return got == charged == 100, f"expected 100 paid and charged; saw {got} and {charged}, and exit {last.code}"


run(case)
