"""A neighbour that pays next to nothing and never says Forget has a relay keep more of its Fulfills after each restart, without limit.

In each run it sends packets of a millionth around a ring, and fulfils them with bulky data. With --control the relay is not restarted.
"""

import os
import time

from neighbour import USD, fulfill_frame, on_prepare
from operators import Network, carries, need
from ring import Ring
from wire import CONTROL, run

LIMIT_MIB, RUNS, PACKETS = 8 + 4, 5, 120


def case(net: Network) -> tuple[bool, str, str]:
    made, preimage, ids = Ring(net), os.urandom(32), []
    relay, far, into, back = made.relay, made.far, made.into, made.back
    on_prepare(back, lambda it: back.send(fulfill_frame(it.id, 0, [(preimage, bytes(32_000))])))
    ring, parts = [(far.key, USD), (made.odd.key, USD)], [(1000, b"", preimage)]
    for _ in range(RUNS):
        if not CONTROL:
            relay.restart()
            into = made.odd.link(relay)
        need("the link", lambda: carries(relay, far))
        for _ in range(PACKETS):
            ids.append(os.urandom(8))
            into.send(into.prepare(USD, ring, "g.self", parts, id=ids[-1]))
            into.answers.get(timeout=10)
            time.sleep(0.02)

    kept = 0
    for id in ids:
        into.send(into.open([id], is_last=False))
        answer = into.answers.get(timeout=10)
        kept += len(answer) * (answer[0] == 3)
    need("the Fulfills to have been kept", lambda: kept > 1 << 20, 0)
    return kept <= LIMIT_MIB << 20, f"at most {LIMIT_MIB} MiB of Fulfills kept", f"{kept / 2**20:.1f} MiB"


run(case)
