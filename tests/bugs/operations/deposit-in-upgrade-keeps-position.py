"""A maker's rebalancing deposit, booked while the maker is stopped for the upgrade from 0.1, never works its position off.

With --control the deposit is booked just after the maker has started.
"""

import signal
import time
from decimal import Decimal

from firm import CONTROL, run
from operators import need, within
from programs import FIRST_RELEASE


def case(net):
    newest, net.binary = net.binary, FIRST_RELEASE
    corridor = net.corridor("200 USD", "20000 KES", '{"KES": "0.01"}')
    maker, hub = corridor.maker, net.hubs[0]
    assert corridor.pay("50", minimum="4900").complete

    def short():
        return next(
            Decimal(row["short"]) for row in maker.get("/v1/prices")["risk"]["positions"] if row["asset"] == "KES"
        )

    before = short()
    for each in (corridor.sender, maker, corridor.receiver, hub):
        each.stop(signal.SIGTERM)
        each.stop_mirrors()
    net.binary = newest
    hub.start()
    hub.must("vouch")  # Or it would wait for the nodes, which are stopped.
    if CONTROL:
        maker.start()
        need("a price", lambda: maker.get("/v1/prices")["risk"])
        time.sleep(2)
    hub.must("ledger", "deposit", maker.invite, "2000", "KES")
    if not CONTROL:
        maker.start()
    return within(6, lambda: short() == before - 2000), f"{before - 2000} KES short", f"{short()}"


run(case)
