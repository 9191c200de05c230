"""With no fault at all, a neighbour with a bound of 20 drains an honest lane, and is hardly blamed.

The ring is neighbour, relay, far, neighbour. Relay and far are 20 ms apart, on a line of 2 Mbit/s, where a burst of Fulfills waits for seconds. Each round has three steps.
1. Three cents, in crumbs, come late, which starts a trial of far's lane.
2. Just before far is asked, it fulfils 9 USD in crumbs, all in time. Far's `Capturing` overtakes them, so the relay judges that the lane has lost about 5 more than it has,
   and only the cents are in doubt, so nobody is blamed for more. But `judged` stays too high.
3. It makes about 4 USD of crumbs late, and uses their ids again so that the late Fulfills name nothing. That loss is not new to the next trial.
With --control step 2 is left out.
"""

import os
import time
from queue import Empty

from neighbour import FUND, USD, fulfill_frame, lane, limits, link_over_line, on_prepare, units
from operators import Network, need
from ring import Ring
from wire import CONTROL, run

COUNT, ROUNDS = 4_000, 4


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net, lambda *ends: link_over_line(net, *ends, limits(1000, 500), 0.02, 250_000)), []
    relay, far, odd, into, back = made.relay, made.far, made.odd, made.into, made.back
    made.hub.must("ledger", "deposit", odd.key, "200", "USD")
    odd.order(FUND, relay, 220)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 220)
    on_prepare(back, held.append)
    on_prepare(into, lambda it: into.send(b"\4" + it.id + b"\0F99\0\0\0"))
    preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]

    def send(count: int, amount: int, seconds: float) -> None:
        frame = into.prepare(USD, ring, "g", [(amount, b"", preimage)], seconds)
        for _ in range(count // 100):
            into.send(*(b"\2" + os.urandom(8) + frame[9:] for _ in range(100)))
            time.sleep(0.045)

    def fulfil(at: float) -> None:
        time.sleep(max(0, at - 0.2 - time.time()))
        answers = [fulfill_frame(it.id, it.value, [(preimage, bytes(256))]) for it in held]
        held.clear()
        time.sleep(max(0, at - time.time()))
        back.send(*answers)

    def take_late(count: int, amount: int, seconds: float) -> float:
        """Gives the time at which they expired at the relay."""
        due = time.time() + seconds - 0.5
        send(count, amount, seconds)
        fulfil(due - 1.1)
        again = into.prepare(USD, [(odd.key, USD)], "g", [(0, b"", preimage)], 10)
        while time.time() < due + 1:
            ids = []
            try:
                while len(ids) < 500:
                    if (it := into.answers.get(timeout=0.003))[0] == 4 and it[10:13] == b"R00":
                        ids.append(it[1:9])
            except Empty:
                pass
            into.send(*(b"\2" + id + again[9:] for id in ids))
        return due

    def judged() -> bool:
        return all(it["in_doubt"] == "0.00" for it in relay.peers()["odd"]["lanes"][0]["charges"])

    time.sleep(7)  # No trial begins sooner than 15 s after a start.
    for _ in range(ROUNDS):
        time.sleep(5)  # Its share of the lane grows back.
        expired = take_late(2_000, 30_000, 3.2)
        if not CONTROL:
            time.sleep(max(0, expired + 2.3 - time.time()))
            send(COUNT, units(9) // COUNT, 15)
            fulfil(expired + 4.6)
        time.sleep(max(0, expired + 11.5 - time.time()))
        need("the first trial", judged)
        take_late(COUNT, units(5) // COUNT, 4.2)
        need("the second trial", judged, 30)
    time.sleep(3)
    holds, expected, seen = made.verdict()
    return holds, expected, f"{seen}; it shows a loss of {lane(relay, 'odd')['loss']} on the neighbour's lane"


run(case)
