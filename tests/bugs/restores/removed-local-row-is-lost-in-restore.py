"""A payroll pays Carla, at the same node. Her paid row is then taken out, and the file is run for a new row. A restore loses both runs.

Each run is repeated, and after the finish "only the last file" is run with --retry-failed, as the guide says.
The operator charges what is listed. Carla must have her wage.
With --corrected her row stays, but names Dora, which the first books refused as a used key. In the control both are at another node.
"""

import sys

from firm import open_account
from frame import run
from operators import Network, carries, need
from unbacked import decide_all, store_down_until_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    home = b if control else a
    open_account(a, "firm", "500")
    (carla, _), (dora, _) = open_account(home, "carla"), open_account(home, "dora")
    first = f"carla,{carla},30,USD\n"
    last = f"carla,{dora},30,USD\n" * ("--corrected" in sys.argv) + f"bruno,{b.address},100,USD\n"

    def pay(rows: str, *more: str) -> int:
        return a.pay_file(f"key,to,amount,asset\n{rows}".encode(), "--key", "may", "--account", "firm", *more).code

    with store_down_until_loss(a):
        codes = [pay(first), pay(last)]
        need("the wages", lambda: (home.balance("carla"), home.balance("dora"), a.balance("firm")) == (30, 0, 370), 0)
    need("the link", lambda: carries(a, b), 60)
    again = [pay(first), pay(last)]
    a.must("restore", "--finish")
    pay(last, "--retry-failed")
    decide_all(a, "--charge")
    end = pay(last, "--retry-failed")
    listed = a.must("restore", "--undecided", "--json").json()
    saw = home.balance("carla"), home.balance("dora"), a.balance("firm")
    return saw == (30, 0, 370) and not listed, (
        f"expected Carla, Dora and the firm to have 30, 0 and 370; they have {', '.join(map(str, saw))}. The exit codes were {codes}, "
        f"those of the repeats {again}, and that of the last run {end}. {len(listed)} payments are listed as undecided"
    )


run(case)
