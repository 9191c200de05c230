"""At each restart of a relay, a neighbour makes it lose money on an honest lane and is blamed for none, so the sum passes its bound.

The ring is neighbour, relay, far, neighbour. While the relay is down, the neighbour fulfils its own listed packets at far, and then 200 packets
of nothing with 32,000 bytes each. Far files all of these as dust, and drops the oldest. The neighbour then repeats its packets. Far no longer knows
them and forwards them again, the neighbour rejects them, and the relay takes each Reject to mean that the first copy cost nothing.

The plain form has default settings and 5,500 packets of 0.0009, which the neighbour keeps. With --lie, far's operator has set `dust` for the asset
(lower than the default), and one packet of 10 will do: the neighbour says that it counted nothing of it. With --no-hold far's hold limit for the relay is zero, which once made more count as dust. With --control the 200 are rejected.
"""

import os
import sys
import time

from neighbour import USD, fulfill_frame, lane, on_prepare, units
from operators import Network, need, within
from ring import Ring
from wire import CONTROL, run

LIES = "--lie" in sys.argv
COUNT, AMOUNT = (1, "10") if LIES else (5500, "0.0009")
BULKY, RESTARTS, TRIAL_S = 200, 3, 27


def reject(bundle) -> bytes:
    return b"\4" + bundle.id + b"\0F99\0\0\0"


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net), []
    relay, far, odd, into, back = made.relay, made.far, made.odd, made.into, made.back
    if LIES:
        far.put("/v1/dust", {"dust": {"USD": "0.000001"}})
    if "--no-hold" in sys.argv:
        far.put(f"/v1/peers/relay/lanes/{USD}", {"hold": "0", "cap": "500", "largest_packet": "100"})
    on_prepare(back, held.append)
    preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]

    def prepare(amount: str, route=ring, **more) -> bytes:
        return into.prepare(USD, route, "g.self", [(units(amount), b"", preimage)], 15, **more)

    def send(ids: list[bytes], amount: str, **more) -> None:
        for at in range(0, len(ids), 250):
            count = len(held) + len(ids[at : at + 250])
            into.send(*(prepare(amount, id=it, **more) for it in ids[at : at + 250]))
            within(0.3, lambda count=count: len(held) >= count)

    for _ in range(RESTARTS):
        if not LIES:  # This comes straight back, and fills the ceilings, so that the others are listed.
            into.send(prepare("5", [(odd.key, USD)]))
        send(ids := [os.urandom(8) for _ in range(COUNT)], AMOUNT)
        send([os.urandom(8) for _ in range(BULKY)], "0")
        relay.stop()
        time.sleep(0.1)
        back.send(*(fulfill_frame(it.id, 0 if LIES else it.value, [(preimage, b"")]) for it in held if it.value))
        time.sleep(0.3)
        for it in (it for it in held if not it.value):
            back.send(reject(it) if CONTROL else fulfill_frame(it.id, 0, [(preimage, bytes(32_000))]))
            time.sleep(0.005)
        held.clear()
        relay.start()
        need("the link", lambda: relay.peers()["far"]["up"])
        into = odd.link(relay)
        send(ids, AMOUNT, flags=b"\1\0")
        back.send(*map(reject, held))
        held.clear()
        time.sleep(TRIAL_S)
    is_within, expected, seen = made.verdict()
    return is_within, expected, f"{seen}; it shows a loss of {lane(relay, 'odd')['loss']} on the neighbour's lane"


run(case)
