"""At each crash of a relay's next hop, a neighbour with a bound of 20 takes 10 for 0.01, and is blamed for nothing.

The ring is neighbour, relay, far, neighbour. The neighbour rejects its own bundle of 10, which far had listed, and sends 0.01 under the same id.
Far crashes before the end of that listing is on disk. The relay sends the 0.01 again, and far makes it 10. The relay is never down.
With --control the bundle of 0.01 has an id of its own.
"""

import os
import time
from functools import partial
from queue import Queue

from neighbour import USD, fulfill_frame, on_prepare, units
from operators import Network, SetupError, within
from ring import Ring, link_with_cap
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net, partial(link_with_cap, 16)), Queue()
    far, odd, into, back = made.far, made.odd, made.into, made.back
    on_prepare(back, held.put)

    def send(amount: str, id: bytes):
        preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]
        for _ in range(30):  # Far has no room while a listed bundle is in doubt.
            into.send(into.prepare(USD, ring, "g.self", [(units(amount), preimage, preimage)], 12, id))
            until = time.time() + 15
            while not (held.qsize() or into.answers.qsize()) and time.time() < until:
                time.sleep(0.001)
            if held.qsize():
                return held.get()
            into.answers.get(timeout=1)
            time.sleep(1)
        raise SetupError("no room")

    for _ in range(3):
        it = send("0.01", os.urandom(8))  # So that the next one is under a ceiling, and needs no commit.
        back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))
        into.answers.get(timeout=10)
        it = send("9.9", id := os.urandom(8))
        back.send(b"\4" + it.id + b"\0F99\0\0\0")
        into.answers.get(timeout=10)
        it = send("0.01", os.urandom(8) if CONTROL else id)
        far.stop()
        far.start()
        back = odd.link(far)
        on_prepare(back, held.put)
        # If far sends the bundle again, the neighbour takes whatever that offers.
        it = held.get() if within(10, held.qsize) else it
        back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))
        into.answers.get(timeout=20)
        time.sleep(0.5)
    time.sleep(25)  # Past any trial.
    return made.verdict()


run(case)
