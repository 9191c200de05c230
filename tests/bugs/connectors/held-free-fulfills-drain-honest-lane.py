"""A neighbour of two nodes still makes a Fulfill late on their line, with free packets that it answers all at once.

As peers/queued-fulfill-drains-honest-lane (20 ms each way, 8 Mbit/s), but what it queues is Fulfills. It sends itself 4,000
packets of nothing round the ring, holds them, and fulfils them with 256 bytes of data each just before it fulfils its
packets with money. Such Fulfills pass the window. With --control they have no data, so they wait for it.
"""

import os
import time

from neighbour import CAPTURE, FUND, USD, Member, fulfill_frame, hold, lane, limits, link_over_line, on_prepare, units
from operators import need, within
from wire import CONTROL, run

FREE, ROUNDS = 4_000, 6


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
    held, ring, free = [], [(far.key, USD), (odd.key, USD)], os.urandom(32)

    def answer(bundle):
        if not bundle.value:
            return held.append(fulfill_frame(bundle.id, 0, [(free, bytes(0 if CONTROL else 256))]))
        time.sleep(0.4)
        back.send(*held, fulfill_frame(bundle.id, bundle.value, [(bundle.parts[0][2], b"")]))

    on_prepare(back, answer)
    for _ in range(ROUNDS):
        held.clear()
        for _ in range(FREE // 100):
            into.send(*(into.prepare(USD, ring, "g.self", [(0, b"", free)], 12) for _ in range(100)))
            time.sleep(0.025)
        within(1, lambda: len(held) == FREE)
        preimage = os.urandom(32)
        into.send(into.prepare(USD, ring, "g.self", [(units(8), preimage, preimage)], 1.6))
        time.sleep(2.5)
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
