"""A neighbour with a bound of 20 costs a relay 25, because a top-up ignores what the neighbour has at stake.

It says that its lane is open only once its bundles are in flight, so rule 6 admits them against an empty hold, and rule 1 then fills that hold.
With --control it says so from the start.
"""

import os
import signal
import time

from neighbour import CAPTURE, FUND, USD, Member, fulfill_frame, hold, lane, limits, link_over_line, on_prepare, units
from operators import Network, carries, need, within
from rawlink import Peer
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    link_over_line(net, relay, far, limits(1000, 500), 0.001)
    odd, held = Member(hub, money="500"), []
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
    odd.order(FUND, relay, 500)
    back = odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 500 and lane(far, "odd")["sendable"] == 1000)
    on_prepare(back, held.append)
    ring = [(far.key, USD), (odd.key, USD)]
    for count, is_last in ((5, False), (10, True)):
        into = odd.link(relay) if CONTROL else Peer(relay, odd.secret)
        time.sleep(0.5)
        for preimage in (os.urandom(32) for _ in range(count)):
            into.send(into.prepare(USD, ring, "g.self", [(units(1), preimage, preimage)], 15))
        time.sleep(1)
        if is_last:
            odd.agree(into)
            within(4, lambda: hold(hub, relay, odd)["funded"] >= 10)
            odd.order(CAPTURE, relay, hold(hub, relay, odd)["funded"])
        relay.stop(signal.SIGKILL)
        while held:
            it = held.pop()
            back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))
        relay.start()
        need("the link", lambda: carries(relay, far))
    time.sleep(23)
    lost, shown = hold(hub, relay, far)["captured"] - hold(hub, odd, relay)["captured"], lane(relay, "odd")
    took = hold(hub, relay, odd)["captured"]
    return (
        lost + took <= 20,
        "the neighbour costs the relay at most its bound of 20",
        f"at the hub {lost} lost to far and {took} taken from the hold; the lane shows bound {shown['bound']}, loss {shown['loss']}",
    )


run(case)
