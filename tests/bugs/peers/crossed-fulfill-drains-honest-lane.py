"""After one restart of a relay, a neighbour with a bound of 20 takes the whole hold of an honest lane, and is not blamed.

The ring is neighbour, relay, far, neighbour, with 80 ms between relay and far and back. One id is used throughout. `far` has a bundle
with that id which the relay does not know of: at first a millionth from before the restart. The neighbour fulfils it, and sends a
millionth under the same id so that it crosses the Fulfill. That Fulfill ends the millionth, and far's F00 for it is still to come.
The neighbour says Forget and sends 8 under the id. The stale F00 ends that at the relay, far forwards it, and so it begins again.
With --control the neighbour lets the F00 pass before it sends the 8.
"""

import os
import time
from queue import Empty

from neighbour import CAPTURE, FUND, USD, Bundle, Member, fulfill_frame, hold, lane, limits, link_over_line, units
from operators import carries, need
from wire import CONTROL, run

DELAY, ROUNDS, CRUMB = 0.04, 120, 1000


def case(net) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    link_over_line(net, relay, far, limits(1000, 500), DELAY)
    odd = Member(hub, money="20")
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
    odd.order(FUND, relay, 20)
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 20 and lane(far, "odd")["sendable"] == 1000)
    ring, id, preimage = [(far.key, USD), (odd.key, USD)], os.urandom(8), os.urandom(32)

    def send(amount):
        into.send(b"\5\1" + id, into.prepare(USD, ring, "g.self", [(amount, b"", preimage)], 15, id))

    def arrival():
        try:
            while (frame := back.others.get(timeout=2))[0] != 2:
                pass
            return Bundle.read(frame)
        except Empty:
            return None

    def answer():
        try:
            return into.answers.get(timeout=2)
        except Empty:
            return b""

    send(CRUMB)
    held = arrival()
    need("the first bundle", lambda: held, 0)
    relay.restart()
    need("the link", lambda: carries(relay, far))
    into, rounds = odd.link(relay), 0
    time.sleep(0.5)
    while held and rounds < ROUNDS:
        back.send(fulfill_frame(held.id, held.value, [(preimage, b"")]))
        time.sleep(DELAY / 2)
        send(CRUMB)
        answer()
        time.sleep(4 * DELAY * CONTROL)
        send(units(8))
        held, rounds = arrival(), rounds + 1
        if answer()[10:13] != b"F00":
            break
    if held:
        back.send(fulfill_frame(held.id, held.value, [(preimage, b"")]))
    time.sleep(32)  # Until the relay has judged its doubts.
    odd.order(CAPTURE, far, f"{lane(far, 'odd')['owed']:.2f}")
    paid, took = hold(hub, odd, relay)["captured"], hold(hub, far, odd)["captured"]
    lost, shown = hold(hub, relay, far)["captured"] - paid, lane(relay, "odd")
    return (
        lost <= shown["bound"] == 20,
        "the neighbour costs the relay at most its bound of 20",
        (
            f"in {rounds} rounds the neighbour paid {paid} and captured {took} at the hub, and the relay lost {lost}. It shows a loss of"
            f" {shown['loss']} on the neighbour's lane, and {lane(relay, 'far')['loss']} on the honest one"
        ),
    )


run(case)
