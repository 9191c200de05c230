"""When two relays in a row have restarted, a neighbour with a bound of 20 takes the whole hold of the honest lane between them.

The ring is neighbour, relay, far, neighbour. Both nodes are stopped cleanly and started. The neighbour uses up its room to relay, and then sends new bundles
marked `resent`, with 30 ms to live at the relay. Rule 6 refuses them, so the relay passes them on as questions, with a deadline of zero. far gives a question
a fresh life of its own, in which the neighbour fulfils it. With --control the bundles are not marked `resent`.
"""

import os
import signal
import threading
import time

from neighbour import CAPTURE, FUND, USD, Member, fulfill_frame, hold, lane, limits, on_prepare, units
from operators import Network, carries, link, need
from wire import CONTROL, run

MARGIN = 0.5


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    link(relay, far, "1000 USD")
    odd = Member(hub, money="20")
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
    odd.order(FUND, relay, 20)
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 20 and lane(far, "odd")["sendable"] == 1000)
    for node in (far, relay):
        node.stop(signal.SIGTERM)
        node.start()
    need("the link", lambda: carries(relay, far))
    into, back = odd.link(relay), odd.link(far)
    on_prepare(
        back,
        lambda it: threading.Timer(0.1, back.send, [fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")])]).start(),
    )
    time.sleep(0.3)

    def send(amount: int, route: list[tuple[str, str]], seconds: float, flags: bytes) -> None:
        preimage = os.urandom(32)
        into.send(into.prepare(USD, route, "g.self", [(units(amount), preimage, preimage)], seconds, flags=flags))
        into.answers.get(timeout=20)

    send(5, [(odd.key, USD)], 2 * MARGIN + 0.2, b"\0\0")  # Never answered, so it is in doubt.
    until = time.monotonic() + 6
    while time.monotonic() < until and lane(far, "odd")["owed"] < 950:
        send(10, [(far.key, USD), (odd.key, USD)], MARGIN + 0.03, b"\0\0" if CONTROL else b"\1\0")
    time.sleep(30)  # Until the relay has judged its doubts.
    odd.order(CAPTURE, far, f"{lane(far, 'odd')['owed'] // 1}")
    paid, took = hold(hub, odd, relay)["captured"], hold(hub, far, odd)["captured"]
    lost, shown = hold(hub, relay, far)["captured"] - paid, lane(relay, "odd")
    return (
        lost <= 20,
        "the neighbour costs the relay at most its bound of 20",
        (
            f"the neighbour paid {paid} and captured {took} at the hub, and the relay lost {lost}. It shows a bound of {shown['bound']}"
            f" and a loss of {shown['loss']} on the neighbour's lane, and a loss of {lane(relay, 'far')['loss']} on the honest one"
        ),
    )


run(case)
