"""A customer sends a remittance to a bureau of the same node and cancels it, both in the lost window, while the store is down.

Both are repeated before the finish, as the guide says. No clerk may take the remittance afterwards.
With --returned the bureau had returned it. With --working the store never fails. In the control the backup has the remittance.
"""

import sys
import time

from frame import run
from operators import Network, carries, need
from releases import open_bureau
from restores import restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    bureau, store, away = open_bureau(a), net.folder / "store", net.folder / "away"
    is_down = "--working" not in sys.argv
    a.open_account("amina", "USD")
    a.must("deposit", "20", "USD", "-a", "amina")
    a.must("backup", "set", store)
    pay = ("pay", bureau, "20", "USD", "--atomic", "--payee-name", "Bruno", "--key", "k", "-a", "amina", "--json")
    if control:
        a.must(*pay)
        time.sleep(7)
    if is_down:
        store.rename(away)
    id = a.must(*pay).json()["id"]
    back: tuple[str, ...] = ("payment", "k", "--cancel", "-a", "amina")
    if "--returned" in sys.argv:
        back = ("remittance", "return", id, "-a", "bureau", "--reason", "unknown payee")
    a.must(*back)
    a.stop()
    if is_down:
        away.rename(store)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    repeats = [a.run(*pay).code] + [a.run(*back).code for _ in range(2)]
    a.must("restore", "--finish")
    time.sleep(3)
    take = ("remittance", "take", id, "-a", "bureau", "--key", "till")
    need("an answer to the clerk", lambda: a.run(*take).code != 4, 90)
    took = a.run(*take)
    paid = a.run("remittance", "paid-out", id, "-a", "bureau", "--reference", "cash")
    return took.code != 0, (
        f"expected a clerk to be refused a remittance whose cancel was confirmed and repeated; the repeats exit {repeats}, "
        f"take exits {took.code}, paid-out {paid.code}; the bureau has {a.balance('bureau')}, and amina {a.balance('amina')}"
    )


run(case)
