"""After `accept_loss`, a node whose old books are from before a loss that its hub accepted collects nothing on a lane.

The hub loses a top-up of a's and its release, and accepts that. b then pays a's customer 900, which a captures. a is put
back to a snapshot from before the hub's restore, and accepts its loss. b pays another 900, and a captures none of it.
With --control the hub loses nothing.
"""

import time
from decimal import Decimal

from frame import run
from operators import carries, need, within
from restores import has_hub, restore, save, start_accepting_loss


def case(net, control):
    a, b = net.line(2, "5000 USD", "200 USD")
    hub = net.main_hub

    def books(field):
        return Decimal(a.get("/v1/books")[0][field])

    def hold(payee, field):
        rows = hub.must("ledger", "holds", "--json").json()
        return sum(Decimal(hold[field]) for key, hold in rows if key["payee"] == payee.key)

    def receive():
        for _ in range(18):
            need("a payment", lambda: b.pay(a.address, "50", 10).complete, 15)

    save(hub, "hub")
    hub.start()
    need("the hub", lambda: has_hub(a, b))
    a.must("peer", "limits", "b", "USD", "--hold", "400")
    need("a top-up", lambda: hold(b, "funded") == 400)
    a.must("peer", "limits", "b", "USD", "--hold", "200")
    need("a release", lambda: hold(b, "released") == 200, 40)
    time.sleep(1)
    save(a, "node")
    a.start()
    if not control:
        restore(hub, "hub")
        start_accepting_loss(hub)
    need("the lane", lambda: has_hub(a, b) and carries(a, b))
    receive()
    need("a capture", lambda: hold(a, "captured") == 900)

    restore(a, "node")
    start_accepting_loss(a)
    need("the lane", lambda: has_hub(a) and carries(a, b))
    time.sleep(2)
    # The lost receipts show as the node's own money. The operator gives them to the customer again.
    a.must("deposit", "900", "USD", "--key", "lost-receipts")
    receive()
    held = within(15, lambda: hold(a, "captured") == 1800 and books("unbacked") == 0)
    lane = a.lane(b)
    return held, (
        f"expected 1800 captured and nothing unbacked; saw a balance of {a.balance()}, {hold(a, 'captured')} captured, "
        f"{books('uncaptured')} uncaptured, {books('unbacked')} unbacked, and on the lane a bound of {lane['bound']}, "
        f"a loss of {lane['loss']} and {lane['receivable']} receivable"
    )


run(case)
