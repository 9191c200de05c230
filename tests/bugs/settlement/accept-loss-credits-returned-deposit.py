"""After `accept_loss`, a deposit that went back to its depositor is credited as well.

carol is closed after the snapshot, and her deposit of 600 is returned. The old books have her open. With --control she is
closed before the snapshot.
"""

import time

from firm import CONTROL, open_account, run
from operators import need
from restores import restore, save, start_accepting_loss


def case(net):
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "2000 USD")
    open_account(a, "carol")
    if CONTROL:
        a.must("account", "remove", "carol")
    save(a, "old")
    a.start()
    if not CONTROL:
        a.must("account", "remove", "carol")
    deposit = ["ledger", "deposit", a.invite, "600", "USD", "--customer", "carol", "--key", "wire"]
    need("the return", lambda: hub.run(*deposit).code == 3)
    restore(a, "old")
    start_accepting_loss(a)
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"])
    time.sleep(2)
    books = a.get("/v1/books")[0]
    has, told = a.balance("carol"), hub.run(*deposit)
    seen = f"carol has {has}, and {books['unbacked']} is unbacked; the hub's operator is told: {told.last_line}"
    return (has, float(books["unbacked"]), told.code) == (0, 0, 3), "no credit for what went back", seen


run(case)
