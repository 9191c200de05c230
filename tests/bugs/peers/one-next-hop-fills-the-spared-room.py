"""One next hop shuts all of an honest peer's other routes, at no cost to itself, by keeping in flight the room that rule 6 has left.

Default limits everywhere. `odd` pays itself round the ring odd, a, b, odd. It first answers 300 too late, so that a is blamed at b. Then it keeps what it can in flight,
and rejects that in time. a's payments through b to c fail. With --control it rejects the first 300 in time too.
"""

import os
import threading
import time
from collections import Counter

from neighbour import FUND, USD, Bundle, Member, fulfill_frame, lane, on_prepare, units
from operators import Network, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    odd, held = Member(net.main_hub, money="1000"), []
    lanes = {USD: {"hold": "1000", "cap": "500", "largest_packet": "100"}}
    for node in (a, b):
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": lanes})
    odd.order(FUND, a, 1000)
    into, back = odd.link(a), odd.link(b)
    need("credit", lambda: lane(a, "odd")["receivable"] == 1000 and lane(b, "odd")["sendable"] == 1000)
    on_prepare(back, held.append)

    def send(amount: str, seconds: float) -> None:
        preimage = os.urandom(32)
        ring = [(b.key, USD), (odd.key, USD)]
        into.send(into.prepare(USD, ring, "g.x", [(units(amount), preimage, preimage)], seconds))

    def reject(bundle: Bundle) -> None:
        back.send(b"\4" + bundle.id + b"\0F99\0\0\0")

    for _ in range(3):
        send("100", 2.5)
    time.sleep(0.5 if CONTROL else 3)
    while held:
        it = held.pop()
        reject(it) if CONTROL else back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))
    time.sleep(24)  # Until b has judged, and a has released.
    for amount in ["10"] * 50 + ["1"] * 10 + ["0.1"] * 10:
        send(amount, 15)
    time.sleep(0.5)
    flying, results = lane(b, "odd")["sendable"], []
    threads = [threading.Thread(target=lambda: results.append(a.pay(c.address, "5", 10))) for _ in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    while held:
        reject(held.pop())
    return (
        all(result.complete for result in results),
        "a's payments to c complete",
        f"{dict(Counter(map(str, results)))}; odd kept {1000 - flying} in flight; b shows a loss of {lane(b, 'a')['loss']} on a's lane",
    )


run(case)
