"""A payout that both a node's books and its hub lost is made again by its retry, and is still listed to be made good.

The hub's operator, who follows the list, takes the sum a second time. With --control only the hub loses it.
"""

import time

from frame import run
from operators import Network, need
from restores import has_hub, is_paid, listed, make_good, restore, save, start_accepting_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "100 USD"), net.node("b", hub, "100 USD")
    for party in (a, hub):
        save(party, party.name)
        party.start()
    need("the payout", lambda: is_paid(a, b, "rent", 1) and b.balance() == 110)
    if not control:
        restore(a, "a")
        start_accepting_loss(a)
        need("the books", lambda: a.get("/v1/books")[0]["reconciled"])
    restore(hub, "york")
    start_accepting_loss(hub)
    need("the nodes to rejoin", lambda: has_hub(a, b))
    time.sleep(3)
    need("the retry", lambda: is_paid(a, b, "rent", 1))
    time.sleep(4)
    left = listed(a)
    make_good(hub, a, b)
    time.sleep(3)
    books = a.get("/v1/books")[0]
    return left == 0, (
        f"expected nothing listed; saw {left}, and once that is made good, {books['at_hub']} at the hub "
        f"for {books['owed_to_customers']} owed to customers"
    )


run(case)
