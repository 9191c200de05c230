"""Each time a relay's next hop cannot commit for a while, a neighbour with a bound of 20 takes 10 more, and is blamed for nothing.

The ring is neighbour, relay, far, neighbour. The neighbour fulfils its own bundle just as both of far's mirrors pause. Far
counts it, but can say nothing until it commits. Its link and the hub are up, so the relay clears the doubt after 5 s.
With --control the mirrors are back before that trial.
"""

import os
import signal
import time

from neighbour import USD, fulfill_frame, lane, on_prepare, units
from operators import Network, need, within
from ring import Ring
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net), []
    relay, far, odd, into, back = made.relay, made.far, made.odd, made.into, made.back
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
    return made.verdict()


run(case)
