"""A neighbour takes several times its bound from a relay and pays nothing, by stalling the relay with announcements.

It announces 27,000 nodes with 128 invented methods each, within every limit on gossip. From then on, each small change to the table stops the relay for over a second
at its customers' next payment. The neighbour keeps bundles to itself in flight round the ring neighbour, relay, far, neighbour, and fulfils them, in
time, only when the relay does not answer a Ping. No process is stopped, paused or cut off. With --control all name the same 128 methods.
"""

import itertools
import os
import string
import threading
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gossip import Table, announcement
from neighbour import CAPTURE, FUND, USD, Member, fulfill_frame, hold, lane, limits, on_prepare, units
from operators import need
from wire import CONTROL, run


def invented():
    names = (f"{a}{b}@{c}{d}" for a, b, c, d in itertools.product(string.ascii_letters + string.digits, repeat=4))
    same = list(itertools.islice(names, 128))
    for _ in range(27_000):
        yield announcement(
            Ed25519PrivateKey.generate(), [], methods=same if CONTROL else list(itertools.islice(names, 128))
        )


def case(net):
    relay, far = net.line(2)
    hub = net.main_hub
    odd = Member(hub, money="100")
    for node in (relay, far):
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    odd.order(FUND, relay, 100)
    announcements = list(invented())
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] and lane(far, "odd")["sendable"] == 10)
    (table := Table(into)).add(*announcements)
    need("the announcements to be read", table.is_read, 60)

    # The relay rejects a Prepare without a lane at once, so that serves as a Ping.
    heard, silences, ended, answers = [time.monotonic()], [0], threading.Event(), {}

    def listen():
        while True:
            answers[into.answers.get()[1:9]] = now = time.monotonic()
            silences.append(now - heard[0])
            heard[0] = now

    def answer(bundle):
        time.sleep(0.48)
        if time.monotonic() > heard[0] + 0.06:
            return back.send(fulfill_frame(bundle.id, bundle.value, [(bundle.parts[0][2], b"")]))
        back.send(b"\4" + bundle.id + b"\0F99\0\0\0")

    def customers():
        while not ended.wait(0.5):
            table.add(announcement(Ed25519PrivateKey.generate(), []))
            relay.pay(far.address, "0.01")

    threading.Thread(target=listen, daemon=True).start()
    net.repeat(0.02, lambda: into.send(into.prepare("no@lane", [], "g.x", [(0, b"", b"")])))
    on_prepare(back, answer)
    (paying := threading.Thread(target=customers)).start()
    until = time.monotonic() + 75
    while time.monotonic() < until:
        id, preimage, route = os.urandom(8), os.urandom(32), [(far.key, USD), (odd.key, USD)]
        into.send(into.prepare(USD, route, "g.self", [(units(8), preimage, preimage)], 1.6, id))
        while id not in answers and time.monotonic() < until:
            time.sleep(0.005)
    ended.set()
    paying.join()
    time.sleep(8)
    odd.order(CAPTURE, far, f"{int(lane(far, 'odd')['owed'] * 100) / 100:.2f}")
    paid, got, bound = hold(hub, odd, relay)["captured"], hold(hub, far, odd)["captured"], lane(relay, "odd")["bound"]
    lost = hold(hub, relay, far)["captured"] - lane(relay, far.name)["owed"]
    return (
        lost <= bound,
        f"the neighbour costs the relay at most its bound of {bound}",
        (
            f"at the hub it paid {paid} and took {got}; the relay shows a loss of {lane(relay, 'odd')['loss']} on its lane and "
            f"{lane(relay, far.name)['loss']} on the honest one; the relay's longest silences were {[round(it, 2) for it in sorted(silences)[-8:]]} s"
        ),
    )


run(case)
