"""Each time a relay's next hop cannot commit for a while, a neighbour with a bound of 20 takes 10 more, and is blamed for nothing.

The ring is neighbour, relay, far, neighbour. The neighbour fulfils its own bundle just as both of far's mirrors pause. Far
counts it, but can say nothing until it commits. Its link and the hub are up, so the relay clears the doubt after 5 s.
With --control the mirrors are back before that trial.
"""

import os
import signal
import time

from neighbour import FUND, USD, Member, fulfill_frame, hold, lane, limits, on_prepare, units
from operators import Network, link, need, within
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    link(relay, far, "1000 USD")
    odd, held = Member(hub, money="20"), []
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
    odd.order(FUND, relay, 20)
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 20 and lane(far, "odd")["sendable"] == 1000)
    need("its own hold", lambda: lane(relay, "odd")["sendable"] == 10)
    need("a payment", lambda: relay.pay(far.address, "1").complete)
    on_prepare(back, held.append)
    time.sleep(15)  # No trial begins sooner after a start.

    for done in range(3):
        preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]
        into.send(into.prepare(USD, ring, "g.self", [(units(10), preimage, preimage)], 2))
        if not within(1, lambda: held):
            break
        for mirror in far.mirrors:
            mirror.send_signal(signal.SIGSTOP)
        it = held.pop()
        back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))
        time.sleep(3 if CONTROL else 8)
        for mirror in far.mirrors:
            mirror.send_signal(signal.SIGCONT)
        need("far's capture", lambda done=done: lane(relay, "far")["loss"] > 10 * done + 9)
        time.sleep(9 if CONTROL else 0.5)
    lost = lane(far, "relay")["earned"] - lane(relay, "far")["owed"]
    could_take = hold(hub, relay, odd)["funded"] - hold(hub, relay, odd)["released"]
    return (
        lost + could_take <= 20,
        "the neighbour costs the relay at most its bound of 20",
        (
            f"the relay lost {lost}, with {could_take} more in the neighbour's hold; the neighbour paid "
            f"{lane(relay, 'odd')['earned']} and is owed {lane(far, 'odd')['owed']} by far; its lane shows a loss of "
            f"{lane(relay, 'odd')['loss']}, and the honest one {lane(relay, 'far')['loss']}"
        ),
    )


run(case)
