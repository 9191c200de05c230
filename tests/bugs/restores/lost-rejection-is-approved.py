"""A credit and a payroll of two rows wait in the backup, and a restore loses their rejections.

A plain approval of their old ids must be refused and move nothing. So must that of the admin's credit, after `token reset`.
With --repeated, an approver who may also credit asks for the credit again: it is then her own, and she cannot approve it.
With --grown, the clerk runs a new row under the payroll's key: only that row may be offered.
"""

import sys

from firm import open_account
from frame import run
from operators import Network
from restores import back_up_once, restore_site
from staffed import Person, staff, waiting


def case(net: Network, _: bool) -> tuple[bool, str]:
    a, _b = net.line(2)
    open_account(a, "firm", "500")
    bruno, _token = open_account(a, "bruno")
    eve = Person(a).hired("eve", "approver,accounts")
    tom, ann = staff(a)
    credit = ("deposit", "1000", "USD", "-a", "bruno", "--key")

    def pay(**rows: int) -> None:
        lines = "".join(f"{key},{bruno},{amount},USD\n" for key, amount in rows.items())
        (file := net.folder / "may.csv").write_text(f"key,to,amount,asset\n{lines}")
        tom.expect(7, "pay", "--file", file, "--key", "may", "--account", "firm")

    pay(one=100, two=200)
    (payroll,) = (it["id"] for it in waiting(a))
    cash, stolen = tom.ask(*credit, "cash"), a.run(*credit, "stolen").last_line.split()[-1]
    back_up_once(a)
    ann.expect(0, "reject", payroll, cash)
    restore_site(a)
    a.must("token", "reset")

    seen: object
    expected: object
    if "--repeated" in sys.argv:
        again = eve.ask(*credit, "cash")
        askers = [it["by"] for it in waiting(a)]
        codes = [eve.run("approve", again).code, ann.run("approve", cash).code]
        seen, expected = (askers, codes, a.balance("bruno")), (["eve"], [3, 3], 0)
    elif "--grown" in sys.argv:
        pay(three=5)
        (offered,) = waiting(a)
        # An approval of a file takes the rows that its id lists.
        rows = a.get(f"/v1/approvals?file=file-{offered['id'].removeprefix('file-')}")["waiting"]
        seen, expected = ([it["id"] for it in rows], "5.00 USD" in offered["summary"]), ([offered["id"]], True)
    else:
        answers = [ann.run("approve", it) for it in (cash, stolen, payroll)]
        is_marked = "--again" in ann.expect(0, "approvals", cash).out
        seen = ([(it.code, "--again" in it.err) for it in answers], is_marked, a.balance("bruno"))
        expected = ([(3, True)] * 3, True, 0)
    return seen == expected, f"expected {expected}; saw {seen}"


run(case)
