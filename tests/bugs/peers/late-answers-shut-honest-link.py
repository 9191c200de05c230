"""With no fault at all, a neighbour keeps a link between two honest nodes shut, for nothing.

The ring is neighbour, relay, far, neighbour. Relay and far are 20 ms apart, on a line of 10 Mbit/s. The neighbour sends packets of nothing, and fulfils them
at the last moment, with 256 bytes each. Most of far's Fulfills wait for the line, and reach the relay late. It says Forget for none of those, so far's 8 MiB for
kept Fulfills fill up, and far refuses all that the relay sends. Meanwhile the relay pays far 1 USD every second. With --control it rejects its packets, with as many bytes.
With --tenths its packets are of 0.00101, which is just over dust, and its hold is 1,000.
"""

import os
import sys
import threading
import time
from collections import Counter

from neighbour import FUND, USD, fulfill_frame, lane, limits, link_over_line, on_prepare, units
from operators import Network, need
from rawlink import blob
from ring import Ring
from wire import CONTROL, run

COUNT, SECONDS, BURSTS = 13_000, 3.6, 10
AMOUNT = units("0.00101") if "--tenths" in sys.argv else 0


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net, lambda *ends: link_over_line(net, *ends, limits(1000, 500), 0.02, 1_250_000)), []
    relay, far, odd, into, back = made.relay, made.far, made.odd, made.into, made.back
    if AMOUNT:
        relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
        made.hub.must("ledger", "deposit", odd.key, "980", "USD")
        odd.order(FUND, relay, 1000)
        need("credit", lambda: lane(relay, "odd")["receivable"] == 1000)
    need("a payment", lambda: relay.pay(far.address, "1").complete)
    on_prepare(back, held.append)
    preimage, ring, data = os.urandom(32), [(far.key, USD), (odd.key, USD)], bytes(256)
    tries, paying, is_over = [], [], False

    def pay() -> None:
        if is_over:
            return
        paying.append(threading.Thread(target=lambda: tries.append(relay.pay(far.address, "1")), daemon=True))
        paying[-1].start()

    net.repeat(1, pay)
    for _ in range(BURSTS):
        due = time.time() + SECONDS - 1
        frame = into.prepare(USD, ring, "g", [(AMOUNT, b"", preimage)], SECONDS)
        for _ in range(COUNT // 500):
            into.send(*(b"\2" + os.urandom(8) + frame[9:] for _ in range(500)))
            time.sleep(0.055)
        time.sleep(max(0, due - 0.7 - time.time()))
        answers = [
            b"\4" + it.id + b"\0F99\0\0" + blob(data) if CONTROL else fulfill_frame(it.id, it.value, [(preimage, data)])
            for it in held
        ]
        held.clear()
        time.sleep(max(0, due - 0.4 - time.time()))
        back.send(*answers)
        time.sleep(4.5)
    is_over = True
    for thread in paying[:]:
        thread.join()
    bad = [it for it in tries if not it.complete]
    return (
        not bad,
        "every payment between the two honest nodes to complete within its 5 s",
        f"{len(bad)} of {len(tries)} did not ({dict(Counter(it.why for it in bad))}), and the slowest took {max(it.seconds for it in tries):.1f} s",
    )


run(case)
