"""A hub loses a customer's deposit of 400, and the node's operator pays in 1,000 before the repeat, or in the control after."""

import time
from decimal import Decimal

from operators import need
from restores import has_hub, listed, make_good, node_of_last_release, restore, save, start_accepting_loss, upgrade


def new_capital_during_a_loss(net, control, was_read_by_last_release=False):
    hub = net.hub("york", "USD:2")
    a = node_of_last_release(hub, "a", "1000 USD", not was_read_by_last_release)

    def deposit(*words):
        hub.must("ledger", "deposit", a.invite, *words)
        time.sleep(1)
        if was_read_by_last_release:
            for review in a.get("/v1/reviews")["reviews"]:
                # As its memo says: the repeat is returned, and what is new is released.
                a.must(
                    "review", "return" if words[0] == "400" else "release", review["id"], "--account", review["account"]
                )
        return listed(a)

    lost, new = ["400", "USD", "--customer", "main", "--key", "wire-1"], ["1000", "USD", "--key", "wire-2"]
    save(hub, "old")
    hub.start()
    need("the hub", lambda: has_hub(a))
    time.sleep(2)
    hub.must("ledger", "deposit", a.invite, *lost)
    need("the credit", lambda: a.balance() == 1400)
    if was_read_by_last_release:
        upgrade(a)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the loss to be listed", lambda: listed(a) == 400)
    sums = [str(deposit(*words)) for words in ([lost, new] if control else [new, lost])]
    make_good(hub, a)
    time.sleep(1)
    equity = Decimal(a.get("/v1/books")[0]["equity"])
    return equity == 1000, f"expected an equity of 1000; saw {equity}, after to_make_good was 400, {', '.join(sums)}"
