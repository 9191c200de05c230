"""When a peer and its relay have both restarted, one next hop puts more than the peer's whole bound in doubt, and keeps it there.

Default limits, line a, b, c. a and b are stopped cleanly and started. `odd` sends questions (`resent`, deadline zero) round the ring odd, a, b, odd, and answers none.
b stakes each of them whether there is room or not. odd then leaves its lane out of `Lanes`, so b never judges. With --control they are ordinary bundles.
"""

import os
import signal
import time

from neighbour import FUND, USD, Member, lane, units
from operators import Network, carries, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    odd = Member(net.main_hub, money="10000")
    a.put("/v1/peers/odd", {"key": odd.key, "lanes": {USD: {"hold": "1000", "cap": "500", "largest_packet": "100"}}})
    b.put("/v1/peers/odd", {"key": odd.key, "lanes": {USD: {"hold": "1000", "cap": "500", "largest_packet": "100"}}})
    odd.order(FUND, a, 1000)
    into, back = odd.link(a), odd.link(b)
    need("credit", lambda: lane(a, "odd")["receivable"] == 1000 and lane(b, "odd")["sendable"] == 1000)
    for node in (b, a):
        node.stop(signal.SIGTERM)
        node.start()
    need("the links", lambda: carries(a, b) and carries(b, c))
    into, back = odd.link(a), odd.link(b)
    time.sleep(0.3)
    ring, until = [(b.key, USD), (odd.key, USD)], time.monotonic() + 11
    while time.monotonic() < until:
        for _ in range(4):
            part = (units(100), b"", os.urandom(32))
            into.send(into.prepare(USD, ring, "g.x", [part], *((1.7,) if CONTROL else (-(10**9), None, b"\1\0"))))
        time.sleep(2.2)
    odd.agree(back, False)
    time.sleep(40)
    forth, reverse = a.pay(c.address, "20"), c.pay(a.address, "20")
    shown = b.lane(a)
    return (
        forth.complete and reverse.complete,
        "a and c still pay each other 20 through b",
        f"a to c: {forth}; c to a: {reverse}. a's lane at b has a bound of {shown['bound']}, {[it['in_doubt'] for it in shown['charges']]} in doubt, and {shown['sendable']} to send",
    )


run(case)
