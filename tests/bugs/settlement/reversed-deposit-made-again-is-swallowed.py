"""A deposit that was reversed after a node's `accept_loss` is swallowed when the hub loses it and it is made again.

carol is closed after the snapshots, so her deposit of 600 goes back. The node's old books have her open: they credit it and reverse it.
The hub then goes back to its snapshot too, and its operator repeats the deposit under its key.
With --control the node never goes back, and carol is opened again.
"""

import time

from firm import CONTROL, open_account, run
from operators import need
from restores import has_hub, restore, save, start_accepting_loss


def case(net):
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "2000 USD")
    open_account(a, "carol")
    for one in (a, hub):
        save(one, one.name + "-old")
        one.start()
    a.must("account", "remove", "carol")
    deposit = ["ledger", "deposit", a.invite, "600", "USD", "--customer", "carol", "--key", "wire"]
    need("the return", lambda: hub.run(*deposit).code == 3)
    if CONTROL:
        a.must("account", "add", "carol", "USD", "--reopen")
    else:
        restore(a, "a-old")
        start_accepting_loss(a)
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"])
    time.sleep(2)
    restore(hub, "york-old")
    start_accepting_loss(hub)
    need("the hub", lambda: has_hub(a), 40)
    time.sleep(2)
    told = hub.run(*deposit)
    time.sleep(2)
    has = a.balance("carol")
    seen = f"carol has {has}; the hub's operator gets exit {told.code}: {told.last_line}; equity {a.get('/v1/books')[0]['equity']}"
    return (has, told.code) in [(600, 0), (0, 3)], "600 credited, or sent back", seen


run(case)
