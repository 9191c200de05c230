"""A payroll of two rows waits for approval, and the backup has that. The window loses a second run, and the approval.

The second run had Bruno's other account, which was refused as a used key, and Carla's row unchanged. Its repeat cancels
Carla's inherited row, after which the file is named. The operator repeats the approval with --again, approves the new
request too, finishes, and runs the last file with --retry-failed. Each must be paid once.
With --dropped the second run only lacks Bruno's row. With --restarted the node restarts before the approval's repeat.
With --grown the second run also adds a row, so the approval has an id that the backup never knew.
With --twice it does so too, and a second restore, which loses nothing, follows the approval's repeat.
In the control the window has no second run, and the last file is the first.
"""

import sys

from firm import open_account
from frame import run
from mock_s3 import await_points
from operators import Network, Output, carries, need
from restores import back_up_once, restore_site
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "500")
    (old, _), (new, _), (carla, _) = (open_account(b, name) for name in ("bruno", "savings", "carla"))
    tom, ann = staff(a, "--move", "1 USD")
    first = {"bruno": (old, 100), "carla": (carla, 10)}
    last = first if control else first | {"bruno": (new, 100)}
    if "--dropped" in sys.argv and not control:
        del last["bruno"]
    bonus = 5 if ("--grown" in sys.argv or "--twice" in sys.argv) and not control else 0
    if bonus:
        last["bonus"] = (carla, bonus)

    def pay(rows: dict[str, tuple[str, int]], *more: str) -> Output:
        lines = "".join(f"{key},{to},{amount},USD\n" for key, (to, amount) in rows.items())
        (file := net.folder / "may.csv").write_text(f"key,to,amount,asset\n{lines}")
        return tom.run("pay", "--file", file, "--key", "may", "--account", "firm", *more)

    def listed() -> list[str]:
        return [it["id"] for it in waiting(a)]

    def approve_all() -> None:
        for it in listed():
            ann.run("approve", it)
        need("the run's end", lambda: a.balance("firm", field="reserved") == 0)

    pay(first)
    (in_backup,) = listed()
    back_up_once(a)
    if not control:
        pay(last)
    (approval,) = listed()
    need("a new id only for a new row", lambda: (approval != in_backup) == bool(bonus), 0)
    ann.expect(0, "approve", approval)
    need("the wages", lambda: (b.balance("bruno"), b.balance("carla")) == (100, 10 + bonus))
    restore_site(a)
    need("the link", lambda: carries(a, b), 60)

    if not control:
        pay(last)
    if "--restarted" in sys.argv:
        a.stop()
        a.start()
        need("the link", lambda: carries(a, b), 60)
    plain = (ann.run("approve", approval).code, a.balance("firm"), a.balance("firm", field="reserved"))
    if plain != (3, 500, 0):
        return False, f"a plain approval must be refused and move nothing; saw {plain}"
    again = ann.run("approve", approval, "--again")
    if "--twice" in sys.argv:
        await_points(a)
        restore_site(a)
        need("the link", lambda: carries(a, b), 60)
    approve_all()
    a.must("restore", "--finish")
    for _ in range(3):
        pay(last, "--retry-failed")
        approve_all()
    seen = b.balance("bruno") + b.balance("savings"), b.balance("carla"), a.balance("firm")
    return seen == (100, 10 + bonus, 390 - bonus), (
        f"expected Bruno, Carla and the firm to have 100, {10 + bonus} and {390 - bonus}; "
        f"they have {', '.join(map(str, seen))}. The approval's repeat said {again.code}: {again.last_line[:120]!r}. "
        f"{len(a.must('restore', '--undecided', '--json').json())} payments are listed as undecided"
    )


run(case)
