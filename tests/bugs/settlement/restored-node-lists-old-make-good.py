"""A node that accepts its own loss reads an old `make-good:` movement again, and lists it as a new loss of the hub's.

The hub loses a `ledger withdraw` of 300, and its operator makes that good. Later the node is put back to before all
that. It says that it has 300 less at the hub "by the lines that its hub lost", and the hub's operator, as recovery.md
says, pays in 300 that it has already handed out. With --control the hub loses nothing, and only the node goes back.
"""

import time
from decimal import Decimal

from frame import run
from operators import need
from restores import has_hub, make_good, restore, save, start_accepting_loss


def case(net, control):
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    hub.must("ledger", "deposit", a.invite, "500", "USD")

    def listed():
        return Decimal(a.get("/v1/status")["hub_accounts"][0]["to_make_good"])

    def at_hub():
        return Decimal(a.get("/v1/books")[0]["at_hub"])

    time.sleep(1)
    save(a, "node")
    a.start()
    save(hub, "hub")
    hub.start()
    need("the hub", lambda: has_hub(a))
    hub.must("ledger", "withdraw", a.invite, "300", "USD")
    time.sleep(1)
    if not control:
        restore(hub, "hub")
        start_accepting_loss(hub)
        need("the loss to be listed", lambda: listed() == -300)
        make_good(hub, a)
    need("all to be square", lambda: listed() == 0 and at_hub() == 1200)
    time.sleep(1)
    restore(a, "node")
    start_accepting_loss(a)
    need("the hub", lambda: has_hub(a))
    time.sleep(2)
    left = listed()
    make_good(hub, a)
    time.sleep(2)
    return left == 0 and at_hub() == 1200, (
        f"expected nothing to make good, and 1200 at the hub (1500 in, 300 out); saw {left} listed, and then {at_hub()} at the hub"
    )


run(case)
