"""At any stop of a relay, a neighbour with a bound of 20 takes all that it has in flight through it, here 430.

The relay's limits for the neighbour do not limit what comes in: `cap_in` is by default the sum of all the relay's caps, and
the neighbour funds its hold as it likes. It keeps packets to itself in flight, fulfils them once the relay has stopped
(with SIGTERM), and does not send them again. With --control the relay's lane with it has `cap_in = cap`.
"""

import os
import signal
import time

from neighbour import FUND, USD, Member, fulfill_frame, hold, lane, limits, link_over_line, on_prepare, units
from operators import need
from wire import CONTROL, run


def case(net):
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    link_over_line(net, relay, far, limits(1000, 500), 0.001)
    odd, held = Member(hub, money="500"), []
    relay.put(
        "/v1/peers/odd", {"key": odd.key, "lanes": {USD: limits(10)[USD] | ({"cap_in": "10"} if CONTROL else {})}}
    )
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
    odd.order(FUND, relay, 500)
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 500 and lane(far, "odd")["sendable"] == 1000)
    on_prepare(back, held.append)
    for preimage in (os.urandom(32) for _ in range(43)):
        into.send(into.prepare(USD, [(far.key, USD), (odd.key, USD)], "g.self", [(units(10), preimage, preimage)], 15))
    time.sleep(1)
    relay.stop(signal.SIGTERM)
    back.send(*(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]) for it in held))
    relay.start()
    time.sleep(16)
    paid, taken, bound = (
        hold(hub, odd, relay)["captured"],
        hold(hub, relay, far)["captured"],
        lane(relay, "odd")["bound"],
    )
    return (
        taken - paid <= bound,
        f"the neighbour costs the relay at most its bound of {bound}",
        (
            f"at the hub it paid {paid} and the relay paid out {taken}; the relay shows a loss of "
            f"{lane(relay, 'odd')['loss']} on its lane and {lane(relay, 'far')['loss']} on the honest one"
        ),
    )


run(case)
