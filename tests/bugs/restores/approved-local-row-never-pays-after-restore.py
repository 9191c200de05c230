"""Under a policy, a payroll with two rows to the same node is lost in a restore, and repeated as the guide says.

The repeat waits for approval. After `restore --finish` and `--all-repeated`, the file is run with --retry-failed and
approved, three times over, and the operator charges what is listed. The rows must be paid.
In the control the file is first repeated after the finish.
"""

from firm import open_account
from frame import run
from operators import Network, carries, need, within
from staffed import staff, waiting
from unbacked import decide_all, store_down_until_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "500")
    carla, _ = open_account(a, "carla")
    tom, ann = staff(a, "--move", "1 USD")
    rows = f"key,to,amount,asset\nbruno,{b.address},100,USD\nwage,{carla},20,USD\nbonus,{carla},10,USD\n"
    (file := net.folder / "may.csv").write_text(rows)
    pay = ("pay", "--file", file, "--key", "may", "--account", "firm")

    def approve() -> list[int]:
        codes = [ann.run("approve", it["id"]).code for it in waiting(a)]
        within(10, lambda: not waiting(a) and tom.run("payment", "may/bonus", "--account", "firm").code in (0, 4))
        return codes

    with store_down_until_loss(a):
        tom.expect(7, *pay)
        approve()
        need("the wages", lambda: tom.run(*pay).code == 0)
    need("the link", lambda: carries(a, b), 60)
    need("the loss", lambda: a.balance("carla") == 0, 0)
    if not control:
        tom.expect(7, *pay)
        approve()
    a.must("restore", "--finish")
    a.must("restore", "--all-repeated")
    rounds = []
    for _ in range(3):
        rounds.append((tom.run(*pay, "--retry-failed").code, approve()))
        decide_all(a, "--charge")
    held = within(5, lambda: a.balance("carla") == 30)
    listed = a.must("restore", "--undecided", "--json").json()
    return held, (
        f"expected Carla to have 30; she has {a.balance('carla')}. (The run's exit code, those of the approvals): {rounds}. "
        f"Undecided: {len(listed)}. Still waiting: {[(it['summary'], it['details'][0][:60]) for it in waiting(a)]}"
    )


run(case)
