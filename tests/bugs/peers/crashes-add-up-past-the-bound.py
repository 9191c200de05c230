"""Each crash of a relay gives a neighbour with a bound of 20 one more cap of 10, which shows only on an honest lane.

The neighbour keeps its cap in flight to itself round the ring neighbour, relay, far, neighbour. It fulfils those packets once the
relay has been killed, and does not send them again. With --control it rejects them.
After each start it says nothing of them. With --disowns its `Open` leaves them out, with --overdue it calls them overdue,
and with --waits it gives them an hour, so that it pays.
"""

import os
import signal
import sys
import time
from decimal import Decimal

from neighbour import FUND, USD, Member, fulfill_frame, hold, lane, limits, link_over_line, on_prepare, units
from operators import carries, need
from wire import CONTROL, run

CRASHES = 6


def case(net) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    link_over_line(net, relay, far, limits(1000, 500), 0.001)
    odd, held = Member(hub, money="500"), []
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
    odd.order(FUND, relay, 500)
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 500 and lane(far, "odd")["sendable"] == 1000)
    on_prepare(back, held.append)
    ring = [(far.key, USD), (odd.key, USD)]
    for _ in range(CRASHES):
        ids = [os.urandom(8) for _ in range(10)]
        for id, preimage in ((id, os.urandom(32)) for id in ids):
            into.send(into.prepare(USD, ring, "g.self", [(units(1), preimage, preimage)], 15, id))
        time.sleep(1)
        relay.stop(signal.SIGKILL)
        while held:
            it = held.pop()
            back.send(
                b"\4" + it.id + b"\0F99\0\0\0" if CONTROL else fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")])
            )
        relay.start()
        need("the link", lambda: carries(relay, far))
        into = odd.link(relay)
        if "--disowns" in sys.argv:
            into.send(into.open([]))
        if "--overdue" in sys.argv or "--waits" in sys.argv:
            into.send(into.open(ids, 3600 if "--waits" in sys.argv else None))
    time.sleep(23)
    lost, shown = hold(hub, relay, far)["captured"] - hold(hub, odd, relay)["captured"], lane(relay, "odd")
    could_take = hold(hub, relay, odd)["funded"] - hold(hub, relay, odd)["released"]
    return (
        lost + could_take <= shown["bound"] == 20 and abs(shown["loss"] - max(lost, 0)) < Decimal("0.05"),
        "the neighbour costs the relay at most its bound of 20, and its lane shows what it has cost",
        f"the relay lost {lost}, with {could_take} more in the neighbour's hold; it shows a loss of {shown['loss']} on that lane",
    )


run(case)
