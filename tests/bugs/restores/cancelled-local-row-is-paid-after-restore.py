"""A payroll's row to the same node fails, is cancelled and is paid another way. A restore loses all that.

Every request is repeated in its order, and after the finish the file is run with --retry-failed, as the guide says.
The operator says that the listed row was not paid, and repeats a cancel that was told to wait for that. With --in-turn
it decides the row straight after its run. The cancelled row must stay unpaid. In the control Carla's account is at another node.
The store is down only to make the window certain: a sound store loses the same if all falls between two points.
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
    carla, _ = open_account(home, "carla", "1", ceiling="50")
    savings, _ = open_account(home, "savings")
    home.must("pay", carla, "40", "USD")
    (file := net.folder / "may.csv").write_text(
        f"key,to,amount,asset\nbruno,{b.address},100,USD\ncarla,{carla},30,USD\n"
    )
    pay = ("pay", "--file", file, "--key", "may", "--account", "firm", "--timeout", "1")

    cancel = ("payment", "may/carla", "--account", "firm", "--cancel")

    def requests(decides: bool = False) -> list[int]:
        code = a.run(*pay).code  # Carla's account is too full for her wage.
        if decides:
            decide_all(a, "--send")
        return [
            code,
            a.run(*cancel).code,
            a.run("pay", savings, "30", "USD", "--account", "firm", "--key", "carlas-wage").code,
            home.run("pay", savings, "40", "USD", "--account", "carla", "--key", "saving").code,
        ]

    with store_down_until_loss(a):
        first = requests()
        need(f"the first answers {first}", lambda: first == [5, 0, 0, 0], 0)
        a.run(*pay, "--retry-failed")
        had = home.balance("carla") + home.balance("savings")
        need("the row to stay unpaid", lambda: had == 71, 0)
    need("the link", lambda: carries(a, b), 60)
    need("the requests to be lost", lambda: a.api("GET", "/v1/accounts/firm/payments?key=may/bruno")[0] == 404, 0)
    again = requests("--in-turn" in sys.argv)
    a.run(*pay, "--retry-failed")
    a.must("restore", "--finish")
    a.run(*pay, "--retry-failed")
    decide_all(a, "--send")
    if again[1] == 4:
        again.append(a.run(*cancel).code)
    last = a.run(*pay, "--retry-failed")
    listed = a.must("restore", "--undecided", "--json").json()
    has = home.balance("carla") + home.balance("savings")
    return (has, a.balance("firm"), listed) == (had, 370, []), (
        f"expected Carla to have {had} and the firm 370; they have {has} and {a.balance('firm')}. The exit codes were {first}, "
        f"those of the repeats {again}, and that of the last run {last.code}. {len(listed)} payments are listed as undecided"
    )


run(case)
