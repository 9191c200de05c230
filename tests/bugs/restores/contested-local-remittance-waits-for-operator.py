"""During a restore a clerk asks to take a remittance from the same node, and then the bureau asks to return it.
The operator must decide, and after its release the clerk pays out.

The backup has it as taken. With --lost the backup lacks it, and its sender cancels. With --uncontested only the clerk asks for
such a lost one, and nobody has to decide.
"""

import sys
import time

from frame import run
from operators import Network, carries, need, within
from releases import open_bureau
from restores import restore_site


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    bureau, store, away = open_bureau(a), net.folder / "store", net.folder / "away"
    is_contested = "--uncontested" not in sys.argv
    is_lost = "--lost" in sys.argv or "--uncontested" in sys.argv
    a.open_account("amina", "USD")
    a.must("deposit", "20", "USD", "-a", "amina")
    a.must("backup", "set", store)
    pay = ("pay", bureau, "20", "USD", "--atomic", "--payee-name", "Bruno", "--key", "k", "-a", "amina", "--json")
    if is_lost:
        store.rename(away)
    id = a.must(*pay).json()["id"]
    take = ("remittance", "take", id, "-a", "bureau", "--key", "till")
    back: tuple[str, ...] = ("payment", "k", "--cancel", "-a", "amina")
    if is_lost:
        a.stop()
        away.rename(store)
    else:
        a.must(*take)
        back = ("remittance", "return", id, "-a", "bureau", "--reason", "no show", "--taken")
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    a.must(*pay)
    a.run(*take)
    if is_contested:
        a.run(*back)
    a.restart()
    need("the link", lambda: carries(a, b), 60)
    time.sleep(3)
    a.must("restore", "--finish")
    time.sleep(3)
    listed = [it["id"] for it in a.get("/v1/reviews")["reviews"] if it["state"] == "held"]
    if listed:
        a.must("review", "release", id, "--account", "bureau")
    within(60, lambda: a.run(*take).code == 0)
    paid = a.run("remittance", "paid-out", id, "-a", "bureau", "--reference", "cash")
    end = listed, paid.code, a.balance("bureau"), a.balance("amina")
    return end == ([id] * is_contested, 0, 20, 0), (
        f"expected it to be paid out, after a review if both had asked; the reviews, paid-out, the bureau and amina show {end}"
    )


run(case)
