"""When a relay has crashed and its next hop has restarted too, a neighbour with a bound of 20 takes 25.

The ring is neighbour, relay, far, neighbour. It takes 10 at the crash, of which 5 were under the ceiling. It then sends a new bundle of 5 marked `resent`,
which may ask in that ceiling's name, and fulfils it too late for the relay. With --control that bundle is not marked `resent`.
"""

import os
import signal
import time

from neighbour import USD, Bundle, fulfill_frame, lane, on_prepare, units
from operators import Network, carries, need
from ring import Ring
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net), []
    relay, far, odd, into, back = made.relay, made.far, made.odd, made.into, made.back
    on_prepare(back, held.append)

    def send(seconds: float, flags: bytes) -> None:
        preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]
        into.send(into.prepare(USD, ring, "g.self", [(units(5), preimage, preimage)], seconds, flags=flags))

    def fulfil(it: Bundle) -> None:
        back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))

    for _ in range(2):
        send(15, b"\0\0")
    need("both bundles", lambda: len(held) == 2)
    relay.stop()
    while held:
        fulfil(held.pop())
    need("far to count them", lambda: lane(far, "relay")["earned"] > 9)
    far.stop(signal.SIGTERM)
    for node in (far, relay):
        node.start()
    need("the link", lambda: carries(relay, far))
    into, back = odd.link(relay), odd.link(far)
    on_prepare(back, held.append)
    time.sleep(0.3)
    send(1, b"\0\0" if CONTROL else b"\1\0")
    into.answers.get(timeout=20)
    while held:
        fulfil(held.pop())
    time.sleep(2)
    return made.verdict()


run(case)
