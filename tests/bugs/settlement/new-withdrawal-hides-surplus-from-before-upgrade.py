"""A hub loses a withdrawal of 300 that 4724764 read. Its operator then books a new one of 100, and repeats the lost one.

Each is held for review, and decided as its memo says. With --control the node runs this release from the start.
"""

import time
from decimal import Decimal

from frame import run
from operators import Network, need
from restores import has_hub, listed, node_of_last_release, restore, save, start_accepting_loss, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = node_of_last_release(hub, "a", "100 USD", control)
    hub.must("ledger", "deposit", a.invite, "1000", "USD")
    save(hub, "old")
    hub.start()
    need("the hub", lambda: has_hub(a))
    hub.must("ledger", "withdraw", a.invite, "300", "USD", "--key", "lost")
    time.sleep(3)
    upgrade(a)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the surplus to be listed", lambda: listed(a) == -300)
    sums = []
    for amount, key, decision in (("100", "new", "release"), ("300", "lost", "return")):
        hub.must("ledger", "withdraw", a.invite, amount, "USD", "--key", key)
        time.sleep(2)
        for review in a.get("/v1/reviews")["reviews"]:
            a.restart()
            a.must("review", decision, review["id"], "--account", review["account"])
        sums.append(listed(a))
    equity = Decimal(a.get("/v1/books")[0]["equity"])
    return (sums, equity) == (
        [-300, 0],
        600,
    ), f"expected -300 and then 0 listed, and an equity of 600; saw {sums}, {equity}"


run(case)
