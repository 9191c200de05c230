"""When a relay has crashed and its next hop has restarted too, a neighbour with a bound of 20 takes 25.

The ring is neighbour, relay, far, neighbour. It takes 10 at the crash, of which 5 were under the ceiling. It then sends a new bundle of 5 marked `resent`,
which may ask in that ceiling's name, and fulfils it too late for the relay. With --control that bundle is not marked `resent`.
"""

import os
import signal
import time

from neighbour import FUND, USD, Bundle, Member, fulfill_frame, hold, lane, limits, on_prepare, units
from operators import Network, carries, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    link(relay, far, "1000 USD")
    odd, held = Member(hub, money="20"), []
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
    odd.order(FUND, relay, 20)
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 20 and lane(far, "odd")["sendable"] == 1000)
    need("its own hold", lambda: lane(relay, "odd")["sendable"] == 10)
    on_prepare(back, held.append)

    def send(seconds: float, flags: bytes) -> None:
        preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]
        into.send(into.prepare(USD, ring, "g.self", [(units(5), preimage, preimage)], seconds, flags=flags))

    def fulfil(it: Bundle) -> None:
        back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))

    for _ in range(2):
        send(15, b"\0\0")
    need("both bundles", lambda: len(held) == 2)
    relay.stop()
    while held:
        fulfil(held.pop())
    need("far to count them", lambda: lane(far, "relay")["earned"] > 9)
    far.stop(signal.SIGTERM)
    for node in (far, relay):
        node.start()
    need("the link", lambda: carries(relay, far))
    into, back = odd.link(relay), odd.link(far)
    on_prepare(back, held.append)
    time.sleep(0.3)
    send(1, b"\0\0" if CONTROL else b"\1\0")
    into.answers.get(timeout=20)
    while held:
        fulfil(held.pop())
    time.sleep(2)
    lost = lane(far, "relay")["earned"] - lane(relay, "far")["owed"]
    could_take = hold(hub, relay, odd)["funded"] - hold(hub, relay, odd)["released"]
    return (
        lost + could_take <= 20,
        "the neighbour costs the relay at most its bound of 20",
        f"the relay lost {lost}, with {could_take} more in the neighbour's hold",
    )


run(case)
