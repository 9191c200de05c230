"""After one crash of a relay, one next hop shuts an honest peer's other routes for as long as it likes, at no cost.

Default limits. `odd` sends 250 round the ring odd, a, b, odd and rejects it, within 10 s before b is killed. It then leaves its lane out of `Lanes`,
so b never judges that doubt. Later it keeps in flight what room is left, and rejects that in time. With --control it lists its lane as usual.
"""

import os
import threading
import time
from collections import Counter

from neighbour import FUND, USD, Member, lane, on_prepare, units
from operators import carries, need
from wire import CONTROL, run


def case(net) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    odd, held = Member(net.main_hub, money="1000"), []
    for node in (a, b):
        node.put(
            "/v1/peers/odd", {"key": odd.key, "lanes": {USD: {"hold": "1000", "cap": "500", "largest_packet": "100"}}}
        )
    odd.order(FUND, a, 1000)
    into, back = odd.link(a), odd.link(b)
    need("credit", lambda: lane(a, "odd")["receivable"] == 1000 and lane(b, "odd")["sendable"] == 1000)

    def send(amounts, seconds):
        for amount in amounts:
            into.send(
                into.prepare(
                    USD, [(b.key, USD), (odd.key, USD)], "g.x", [(units(amount), b"", os.urandom(32))], seconds
                )
            )
        time.sleep(0.5)

    def reject():
        while held:
            back.send(b"\4" + held.pop().id + b"\0F99\0\0\0")

    on_prepare(back, held.append)
    send(["50"] * 5, 15)
    reject()
    time.sleep(0.5)
    b.restart()
    need("the links", lambda: carries(a, b) and carries(b, c))
    back = odd.link(b)
    odd.agree(back, CONTROL)
    on_prepare(back, held.append)
    time.sleep(35)
    send(["10"] * 50 + ["1"] * 10 + ["0.1"] * 10, 15)
    kept, results = sum(it.value for it in held) / 10**9, []
    threads = [threading.Thread(target=lambda: results.append(a.pay(c.address, "5", 10))) for _ in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    reject()
    return (
        all(result.complete for result in results),
        "a's payments to c complete",
        f"{dict(Counter(map(str, results)))}; odd kept {kept:.2f} in flight; b charges a's lane with {b.lane(a)['charges']}",
    )


run(case)
