"""At any restart of a relay, a neighbour still shuts the relay's link to an honest next hop, with packets of a tenth of a cent.

The ring is neighbour, relay, far, neighbour, and the neighbour's hold is 100. It keeps 11,500 packets of 0.001 in flight, which is just over dust. While the relay is down
it fulfils 200 with 32,000 bytes and the rest with 256, and never sends them again. With --control the neighbour rejects them.
"""

import os
import time

from neighbour import FUND, USD, fulfill_frame, lane, limits, on_prepare, units
from operators import Network, carries, need
from ring import Ring
from wire import CONTROL, run

COUNT, BULKY, PATIENCE = 11_500, 200, 90


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net), []
    relay, far, odd, into, back = made.relay, made.far, made.odd, made.into, made.back
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(100, 50)})
    made.hub.must("ledger", "deposit", odd.key, "80", "USD")
    odd.order(FUND, relay, 100)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 100)
    need("a payment", lambda: relay.pay(far.address, "1").complete)
    on_prepare(back, held.append)
    preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]
    frame, until = into.prepare(USD, ring, "g", [(units("0.00101"), b"", preimage)], 15), time.time() + 8
    while len(held) < COUNT and time.time() < until:
        into.send(*(b"\2" + os.urandom(8) + frame[9:] for _ in range(250)))
        time.sleep(0.05)
    need("the packets", lambda: len(held) >= COUNT, 1)
    answers = [
        b"\4" + it.id + b"\0F99\0\0\0"
        if CONTROL
        else fulfill_frame(it.id, it.value, [(preimage, bytes(32_000 if index < BULKY else 256))])
        for index, it in enumerate(held[:])
    ]
    relay.stop()
    time.sleep(0.1)
    for answer in answers[:BULKY]:
        back.send(answer)
        time.sleep(0.004)
    back.send(*answers[BULKY:])
    time.sleep(0.3)
    relay.start()
    need("the link", lambda: carries(relay, far))
    began, tries = time.time(), []
    while time.time() < began + PATIENCE and not (tries and tries[-1].complete):
        tries.append(relay.pay(far.address, "1"))
    waited = time.time() - began
    return (
        waited < 5,
        "payments between two honest nodes as soon as their link is back",
        f"the first payment was {tries[0]}; after {waited:.0f} s and {len(tries)} tries, the last was {tries[-1]}. The neighbour was paid {lane(far, 'odd')['owed']} and charged {lane(relay, 'odd')['earned']}",
    )


run(case)
