"""At a relay's crash of under a second, a neighbour with a bound of 20 makes it lose 437, for which an honest peer is blamed.

The line is a, b, c, with caps of 500, and a is 80 ms away. a has 437 in flight when b is killed, and c counts it. b starts again at once. The neighbour
gets one packet of 1 onto the lane to c before a's repeat, and stalls it. a's share is then seven eighths of 499, so the repeat waits until it has expired.
The neighbour rejects its packet, and pays nothing. With --cap, its bound is 140 and its packet is of 70, so that the repeat is over the lane's cap too.
With --credit that packet is of 70 too, and b's hold with c is 500. With --count it sends packets of nothing, as many as the lane takes.
With --control the neighbour rejects its packet at once.
"""

import os
import signal
import sys
import threading
import time

from neighbour import FUND, USD, Member, lane, limits, link_over_line, on_prepare, units
from operators import HOST, Network, carries, need
from wire import CONTROL, run

LIMIT, PACKET = (70, 70) if "--cap" in sys.argv or "--credit" in sys.argv else (10, 1)
HOLD, COUNT = 500 if "--credit" in sys.argv else 1000, 64 if "--count" in sys.argv else 0


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b, c = (net.node(name, hub, "10000 USD") for name in "abc")
    link_over_line(net, a, b, limits(1000, 500), 0.04)
    for node, peer in ((b, c), (c, b)):
        terms = {"hold": str(HOLD), "cap": "500", "largest_packet": "100"} | ({"count": COUNT} if COUNT else {})
        node.put(f"/v1/peers/{peer.name}", {"key": peer.key, "address": f"{HOST}:{peer.port}", "lanes": {USD: terms}})
    need("the link", lambda: carries(b, c) and carries(c, b))
    odd, held = Member(hub, money=str(PACKET)), []
    b.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(LIMIT)})
    c.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(100)})
    odd.order(FUND, b, PACKET)
    _, back = odd.link(b), odd.link(c)

    def reject(bundle) -> None:
        back.send(b"\4" + bundle.id + b"\0F99\0\0\0")

    on_prepare(back, reject if CONTROL else held.append)
    need("credit", lambda: lane(b, "odd")["receivable"] == PACKET and lane(c, "odd")["sendable"] == 100)
    need("a payment", lambda: a.pay(c.address, "1").complete)

    c.process.send_signal(signal.SIGSTOP)  # Only to hold the payment in flight for a moment.
    paying = threading.Thread(target=lambda: a.pay(c.address, "437", 30))
    paying.start()
    need("the payment to leave", lambda: float(b.lane(c)["flying_out"]["value"]) > 100, 2)
    time.sleep(0.1)
    b.stop()
    began = time.monotonic()
    c.process.send_signal(signal.SIGCONT)
    b.process, links = net.spawn(b.role, b.config, b.log, {}), []
    need("the neighbour's link", lambda: links.append(odd.link(b)) or True, 2)
    outage, into = time.monotonic() - began, links[-1]
    ring, parts = [(c.key, USD), (odd.key, USD)], [(0 if COUNT else units(PACKET), b"", os.urandom(32))]
    # Marked, it waits at a relay of the previous release for the next link. Unmarked, it is tried until that is up.
    into.send(*(into.prepare(USD, ring, "g.self", parts, 10, flags=b"\1\0") for _ in range(COUNT or 1)))
    for _ in range(100):
        into.send(into.prepare(USD, ring, "g.self", parts, 10))
        time.sleep(0.002)
    time.sleep(6)
    for bundle in held:
        reject(bundle)
    paying.join()

    lost = lane(c, "b")["earned"] - lane(b, "c")["owed"]
    return (
        lost == lane(b, "a")["loss"] == 0,
        "a crash of under a second to lose nothing, and to blame nobody",
        (
            f"after {outage:.1f} s down, b lost {lost}, and blames a for {lane(b, 'a')['loss']} "
            f"and the neighbour for {lane(b, 'odd')['loss']}"
        ),
    )


run(case)
