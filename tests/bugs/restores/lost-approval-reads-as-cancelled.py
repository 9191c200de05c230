"""A payroll waits for approval, and the backup has that. Its approval, which pays it, is lost in a restore.

Before the approval the clerk has run the file with Bruno's other account, which was refused as a used key.
The window's requests are repeated, and then the last file is run with --retry-failed, as the guide says. Bruno must be paid once.
With --uncorrected the window has only the approval, so the guide runs no file: the firm must be charged what Bruno has.
In the control the first run is in the window too, and so is repeated.
"""

import sys

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "500")
    (old, _), (new, _) = open_account(b, "bruno"), open_account(b, "savings")
    tom, ann = staff(a, "--move", "1 USD")
    is_uncorrected = "--uncorrected" in sys.argv
    corrects = not is_uncorrected

    def pay(to: str, *more: str):
        (file := net.folder / "may.csv").write_text(f"key,to,amount,asset\nbruno,{to},100,USD\n")
        return tom.run("pay", "--file", file, "--key", "may", "--account", "firm", *more)

    def waiting() -> list[str]:
        return [it["id"] for it in a.get("/v1/approvals")["waiting"]]

    def is_quiet() -> bool:
        return a.balance("firm", field="reserved") == 0

    if not control:
        pay(old)
    back_up_once(a)
    if control:
        pay(old)
    (approval,) = waiting()
    if corrects:
        need("the correction's refusal", lambda: pay(new).code == 3, 0)
    ann.expect(0, "approve", approval)
    need("the wage", lambda: b.balance("bruno") == 100)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)

    if control:
        pay(old)
        (approval,) = waiting()
    if corrects:
        pay(new)
    if not control:
        plain = (ann.run("approve", approval).code, a.balance("firm"), is_quiet())
        if plain != (3, 500, True):
            return False, f"a plain approval must be refused and move nothing; saw {plain}"
    again = ann.run("approve", approval, *([] if control else ["--again"]))
    need("the repeat's end", is_quiet)
    a.must("restore", "--finish")
    # Whatever waits is approved, as it was before.
    for _ in range(3 * corrects):
        pay(new, "--retry-failed")
        for it in waiting():
            ann.run("approve", it)
        need("the run's end", is_quiet)
    has, firm = b.balance("bruno") + b.balance("savings"), a.balance("firm")
    return (has, firm) == (100, 400), (
        f"expected Bruno to have 100 and the firm 400; they have {has} and {firm}. The approval's repeat said {again.code}: {again.last_line[:90]!r}. "
        f"{len(a.must('restore', '--undecided', '--json').json())} payments are listed as undecided"
    )


run(case)
