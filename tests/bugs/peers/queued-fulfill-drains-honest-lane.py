"""A neighbour of two nodes takes hundreds from one of them, and pays nothing, by making the other's Fulfills late.

It pays itself round the ring neighbour, relay, far, neighbour. Just before it fulfils, in time, it queues 0.8 MB of free
packets on far's line to the relay (20 ms each way, 8 Mbit/s). Far's Fulfill waits behind them for longer than the 500 ms
margin. Every id is new, and no process is stopped, paused or cut off. With --control it queues nothing.
"""

import os
import time

from neighbour import CAPTURE, FUND, USD, Member, fulfill_frame, hold, lane, limits, link_over_line, on_prepare, units
from operators import need
from wire import CONTROL, run


def case(net):
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    link_over_line(net, relay, far, limits(1000, 500), 0.02, 1_000_000)
    odd = Member(hub, money="10")
    for node in (relay, far):
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    odd.order(FUND, relay, 10)
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 10 == lane(far, "odd")["sendable"])

    def answer(bundle):
        time.sleep(0.4)
        for _ in range(24 * (not CONTROL)):
            back.send(back.prepare(USD, [(relay.key, USD)], "g.nobody", [(0, bytes(32_000), b"")]))
            time.sleep(0.001)
        back.send(fulfill_frame(bundle.id, bundle.value, [(bundle.parts[0][2], b"")]))

    on_prepare(back, answer)
    for _ in range(20):
        preimage = os.urandom(32)
        into.send(into.prepare(USD, [(far.key, USD), (odd.key, USD)], "g.self", [(units(8), preimage, preimage)], 1.6))
        into.answers.get(timeout=20)
        time.sleep(0.4)
    time.sleep(3)
    odd.order(CAPTURE, far, f"{int(lane(far, 'odd')['owed'] * 100) / 100:.2f}")
    paid, got, bound = hold(hub, odd, relay)["captured"], hold(hub, far, odd)["captured"], lane(relay, "odd")["bound"]
    taken = hold(hub, relay, far)["captured"]
    return (
        taken - paid <= bound,
        f"the neighbour costs the relay at most its bound of {bound}",
        (
            f"at the hub it paid {paid} and took {got}, and the relay paid out {taken}; the relay shows a loss of "
            f"{lane(relay, 'odd')['loss']} on its lane and {lane(relay, 'far')['loss']} on the honest one"
        ),
    )


run(case)
