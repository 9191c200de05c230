"""At any restart of a relay, a neighbour shuts the relay's link to an honest next hop, for nothing.

The ring is neighbour, relay, far, neighbour. The neighbour keeps 400 packets of nothing in flight. While the relay is down it fulfils each with
32,000 bytes, and never sends them again. Far keeps 8 MiB of Fulfills that the relay will never say Forget for, and refuses all its bundles.
With --control the neighbour rejects them.
"""

import os
import time

from neighbour import USD, fulfill_frame, on_prepare
from operators import Network, carries, need
from ring import Ring
from wire import CONTROL, run

COUNT, PATIENCE = 400, 90


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net), []
    relay, far, odd, into, back = made.relay, made.far, made.odd, made.into, made.back
    need("a payment", lambda: relay.pay(far.address, "1").complete)
    on_prepare(back, held.append)
    preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]
    into.send(*(into.prepare(USD, ring, "g.self", [(0, b"", preimage)], 15) for _ in range(COUNT)))
    need("the packets", lambda: len(held) == COUNT, 5)
    relay.stop()
    time.sleep(0.1)
    for it in held:
        back.send(b"\4" + it.id + b"\0F99\0\0\0" if CONTROL else fulfill_frame(it.id, 0, [(preimage, bytes(32_000))]))
        time.sleep(0.004)
    relay.start()
    need("the link", lambda: carries(relay, far))
    began, tries = time.time(), []
    while time.time() < began + PATIENCE and not (tries and tries[-1].complete):
        tries.append(relay.pay(far.address, "1"))
    waited = time.time() - began
    return (
        waited < 5,
        "payments between two honest nodes as soon as their link is back",
        f"the first payment was {tries[0]}; after {waited:.0f} s and {len(tries)} tries, the last was {tries[-1]}",
    )


run(case)
