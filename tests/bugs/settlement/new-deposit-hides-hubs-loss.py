"""While a hub's loss is listed, a member's ordinary deposit of new capital is taken for making that loss good.

The hub loses a deposit of 400 for a's customer. Before that is repeated, a's operator pays in 1,000 of its own. The
list is then empty, though the hub has repaid nothing. Once the 400 are repeated, the node lists 400 *too much*, and
the hub's operator, as recovery.md says, withdraws them. With --control the 1,000 come after the repeat.
"""

import time
from decimal import Decimal

from frame import run
from operators import need
from restores import has_hub, make_good, restore, save, start_accepting_loss


def case(net, control):
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")

    def listed():
        return Decimal(a.get("/v1/status")["hub_accounts"][0]["to_make_good"])

    def deposit(*words):
        hub.must("ledger", "deposit", a.invite, *words)
        time.sleep(1)
        return listed()

    lost, new = ["400", "USD", "--customer", "main", "--key", "wire-1"], ["1000", "USD", "--key", "wire-2"]
    save(hub, "old")
    hub.start()
    need("the hub", lambda: has_hub(a))
    time.sleep(2)
    deposit(*lost)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the loss to be listed", lambda: listed() == 400)
    sums = [str(deposit(*words)) for words in ([lost, new] if control else [new, lost])]
    make_good(hub, a)
    time.sleep(1)
    equity = Decimal(a.get("/v1/books")[0]["equity"])
    return equity == 1000, f"expected an equity of 1000; saw {equity}, after to_make_good was 400, {', '.join(sums)}"


run(case)
