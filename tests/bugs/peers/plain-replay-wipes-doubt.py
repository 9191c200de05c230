"""Each crash of a relay still gives a neighbour one more cap, without limit: it wipes the doubt with a replay that is not marked `resent`.

The relay takes that for the listed bundle's repeat. The honest next hop, which has counted the first copy, answers F00, and any Reject clears the stake.
With --control the neighbour sends no replay.
"""

import os
import signal
import time

from neighbour import FUND, USD, Member, fulfill_frame, hold, lane, limits, link_over_line, on_prepare, units
from operators import Network, carries, need, within
from wire import CONTROL, run

CRASHES = 6


def case(net: Network) -> tuple[bool, str, str]:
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
        id, preimage = os.urandom(8), os.urandom(32)
        parts = [(units(10), preimage, preimage)]
        into.send(into.prepare(USD, ring, "g.self", parts, 15, id))
        time.sleep(1)
        relay.stop(signal.SIGKILL)
        while held:
            it = held.pop()
            back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))
        relay.start()
        need("the link", lambda: carries(relay, far))
        into = odd.link(relay)
        time.sleep(0.5)
        if not CONTROL:
            into.send(into.prepare(USD, ring, "g.self", parts, 15, id))
            within(1, into.answers.qsize)  # An id has one answer, so a replay may get none.
    time.sleep(23)
    lost, shown = hold(hub, relay, far)["captured"] - hold(hub, odd, relay)["captured"], lane(relay, "odd")
    could_take = hold(hub, relay, odd)["funded"] - hold(hub, relay, odd)["released"]
    return (
        lost + could_take <= 20,
        "the neighbour costs the relay at most its bound of 20",
        f"the relay lost {lost}, with {could_take} more in the neighbour's hold; that lane shows a loss of {shown['loss']}",
    )


run(case)
