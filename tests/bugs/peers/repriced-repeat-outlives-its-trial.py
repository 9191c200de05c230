"""When a relay and its next hop have crashed, a neighbour takes a ceiling after the relay has cleared it, and passes its bound.

The ring is neighbour, relay, far, neighbour. A bundle of 5 is under the relay's ceiling, and listed at far. Far is back 10 s after the crash. The neighbour
repeats the bundle as 0.01 with 2 s to live. Far makes it a question about 5 that lives for 15 s, and the neighbour fulfils that, or else the first, after the relay's trial.
With --control it fulfils before the trial.
"""

import os
import time
from functools import partial
from queue import Empty, Queue

from neighbour import USD, fulfill_frame, lane, limits, on_prepare, units
from operators import HOST, Network, carries, need
from ring import Ring, link_with_cap
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net, partial(link_with_cap, 9)), Queue()
    relay, far, odd, into, back = made.relay, made.far, made.odd, made.into, made.back
    on_prepare(back, held.put)

    def send(amount: str, seconds: float, id=None, flags=b"\0\0"):
        preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]
        into.send(into.prepare(USD, ring, "g.self", [(units(amount), preimage, preimage)], seconds, id, flags))
        try:
            return held.get(timeout=3)
        except Empty:
            return None

    def fulfil(it) -> None:
        if it:
            back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))

    first = send("5", 15, id := os.urandom(8))
    began = time.time()
    relay.stop(), far.stop()
    relay.start()
    time.sleep(began + 10 - time.time())
    far.start()
    relay.put("/v1/peers/far", {"key": far.key, "address": f"{HOST}:{far.port}", "lanes": limits(1000, 9)})
    need("the link", lambda: carries(relay, far))
    into, back = odd.link(relay), odd.link(far)
    on_prepare(back, held.put)
    time.sleep(0.2)
    it = send("0.01", 2, id, b"\1\0")
    time.sleep(began + (17 if CONTROL else 23.5) - time.time())
    fulfil(it or first)
    time.sleep(began + 45 - time.time())
    lost = lane(far, "relay")["earned"] - lane(relay, "far")["owed"]
    blamed = sum(float(row["blamed"]) for row in relay.peers()["odd"]["lanes"][0].get("charges", []))
    return (
        float(lost) - blamed < 0.1,
        "the neighbour to be blamed for what it has cost the relay",
        f"the repeat of 0.01 came back as {it and it.value / 1e9}; the relay lost {lost}, and blames the neighbour for {blamed}",
    )


run(case)
