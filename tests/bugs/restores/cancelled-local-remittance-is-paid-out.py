"""A customer cancels a remittance to a bureau of the same node, which exits with 0. The site is lost.

After the restore the cancel is repeated before the finish, as the guide says. It gets exit 4 and is not noted,
so after the finish a clerk takes the cancelled remittance. The store is down in the window.
With --working the store never fails, and the site is lost straight after the cancel.
With --off the backup is off. The money comes back and is spent, so the node pays 40 for a customer who had 20.
In the control the backup has the cancel.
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
    is_off = "--off" in sys.argv
    is_down = not (is_off or "--working" in sys.argv)
    a.open_account("amina", "USD")
    a.must("deposit", "20", "USD", "-a", "amina")
    net.main_hub.must("ledger", "deposit", a.invite, "20", "USD")
    a.must("backup", "set", store)
    sent = a.must(
        "pay", bureau, "20", "USD", "--atomic", "--payee-name", "Bruno", "--key", "k", "-a", "amina", "--json"
    )
    time.sleep(7)
    cancel = ("payment", "k", "--cancel", "-a", "amina")
    if control:
        a.must(*cancel)
        time.sleep(7)
    if is_off:
        a.must("backup", "off")
    if is_down:
        store.rename(away)
    a.must(*cancel)
    spend = ("pay", b.address, "20", "USD", "--key", "next", "-a", "amina")
    if is_off:
        need("the money to come back", lambda: a.balance("amina") == 20)
        a.must(*spend)
    a.stop()
    if is_down:
        away.rename(store)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    time.sleep(3)
    repeats = [a.run(*cancel).code for _ in range(2)] + [a.run(*spend).code for _ in range(is_off)]
    finish = a.must("restore", "--finish")
    time.sleep(3)
    id = sent.json()["id"]
    take = ("remittance", "take", id, "-a", "bureau", "--key", "till")
    need("an answer to the clerk", lambda: a.run(*take).code != 4, 90)
    took = a.run(*take)
    paid = a.run("remittance", "paid-out", id, "-a", "bureau", "--reference", "cash")
    return took.code != 0, (
        f"expected a clerk to be refused a remittance whose cancel was confirmed; the repeats exit {repeats}, the finish "
        f"warns {finish.err!r}, take exits {took.code}, paid-out {paid.code}; the bureau has {a.balance('bureau')}, "
        f"amina {a.balance('amina')}, and b has gained {b.balance() - 10000}"
    )


run(case)
