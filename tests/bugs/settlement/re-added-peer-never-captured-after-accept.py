"""After `accept_loss`, a peer that the lost books had added, and that is added again in a later run, pays for nothing.

Node a is put back to before it added b, which has since paid it 900 over a hold of 200. It accepts the loss, is
restarted without the setting, and adds b again. b pays a's customer another 900, and a captures none of it.
With --control b is added again during the run that accepts the loss.
"""

import signal
import time
from decimal import Decimal

from frame import run
from operators import need, within
from restores import restore, save, start_accepting_loss


def case(net, control):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "5000 USD")

    def books(field):
        return Decimal(a.get("/v1/books")[0][field])

    def captured():
        rows = hub.must("ledger", "holds", "--json").json()
        return sum(Decimal(hold["captured"]) for key, hold in rows if key["payee"] == a.key)

    def receive():
        for _ in range(18):
            need("a payment", lambda: b.pay(a.address, "50", 10).complete, 15)

    save(a, "old")
    a.start()
    a.add_peer(b, "200 USD")
    b.add_peer(a, "200 USD")
    receive()
    need("a capture", lambda: captured() == 900)

    restore(a, "old")
    start_accepting_loss(a)
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"])
    if control:
        a.add_peer(b, "200 USD")
        time.sleep(2)
    a.stop(signal.SIGTERM)
    a.start()
    a.add_peer(b, "200 USD")
    time.sleep(2)
    # The lost receipts show as the node's own money. The operator gives them to the customer again.
    a.must("deposit", "900", "USD", "--key", "lost-receipts")
    receive()
    held = within(15, lambda: captured() == 1800 and books("unbacked") == 0)
    lane = a.lane(b)
    return held, (
        f"expected 1800 captured and nothing unbacked; saw a balance of {a.balance()}, {captured()} captured, "
        f"{books('uncaptured')} uncaptured, {books('unbacked')} unbacked, and on the lane a bound of {lane['bound']}, "
        f"a loss of {lane['loss']} and {lane['receivable']} receivable"
    )


run(case)
