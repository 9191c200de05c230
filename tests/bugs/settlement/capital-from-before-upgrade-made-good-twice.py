"""A node reads a deposit of its own capital under the last release, and is upgraded. The hub loses that deposit.

It is repeated under its key, as recovery.md says, and the node goes on listing it. The hub's operator, as the guide
says next, makes good what is left, and has paid the 500 twice. With --control the node runs this release from the start.
"""

import time
from decimal import Decimal

from frame import run
from operators import need
from restores import has_hub, listed, make_good, node_of_last_release, restore, save, start_accepting_loss, upgrade


def case(net, control):
    hub = net.hub("york", "USD:2")
    a = node_of_last_release(hub, "a", "100 USD", control)

    save(hub, "old")
    hub.start()
    need("the hub", lambda: has_hub(a))
    order = ["ledger", "deposit", a.invite, "500", "USD", "--key", "wire-1"]
    hub.must(*order)
    time.sleep(3)
    upgrade(a)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the loss to be listed", lambda: listed(a) == 500)
    hub.must(*order)
    time.sleep(2)
    for review in a.get("/v1/reviews")["reviews"]:
        a.must("review", "return", review["id"], "--account", review["account"])  # As its memo says of a repeat.
    left = listed(a)
    make_good(hub, a)
    time.sleep(2)
    books = a.get("/v1/books")[0]
    return Decimal(books["equity"]) == 500, (
        f"expected nothing listed after the repeat, and an equity of 500; saw {left} listed, and after making that "
        f"good an equity of {books['equity']}, {books['at_hub']} at the hub and {listed(a)} listed"
    )


run(case)
