"""At each crash of a relay's next hop, a neighbour with a bound of 20 takes 10 for 0.01, and is blamed for nothing.

The ring is neighbour, relay, far, neighbour. The neighbour rejects its own bundle of 10, which far had listed, and sends 0.01 under the same id.
Far crashes before the end of that listing is on disk. The relay sends the 0.01 again, and far makes it 10. The relay is never down.
With --control the bundle of 0.01 has an id of its own.
"""

import os
import time
from queue import Queue

from neighbour import FUND, USD, Member, fulfill_frame, hold, lane, limits, on_prepare, units
from operators import HOST, Network, SetupError, carries, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    for node, peer in ((relay, far), (far, relay)):  # A bundle of 10 is over half of this cap, and so is listed.
        node.put(
            f"/v1/peers/{peer.name}", {"key": peer.key, "address": f"{HOST}:{peer.port}", "lanes": limits(1000, 16)}
        )
    need("the link", lambda: carries(relay, far) and carries(far, relay))
    odd, held = Member(hub, money="20"), Queue()
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
    odd.order(FUND, relay, 20)
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 20 and lane(far, "odd")["sendable"] == 1000)
    need("its own hold", lambda: lane(relay, "odd")["sendable"] == 10)
    on_prepare(back, held.put)

    def send(amount: str, id: bytes):
        preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]
        for _ in range(30):  # Far has no room while a listed bundle is in doubt.
            into.send(into.prepare(USD, ring, "g.self", [(units(amount), preimage, preimage)], 12, id))
            until = time.time() + 15
            while not (held.qsize() or into.answers.qsize()) and time.time() < until:
                time.sleep(0.001)
            if held.qsize():
                return held.get()
            into.answers.get(timeout=1)
            time.sleep(1)
        raise SetupError("no room")

    asked = []
    for _ in range(3):
        it = send("0.01", os.urandom(8))  # So that the next one is under a ceiling, and needs no commit.
        back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))
        into.answers.get(timeout=10)
        it = send("9.9", id := os.urandom(8))
        back.send(b"\4" + it.id + b"\0F99\0\0\0")
        into.answers.get(timeout=10)
        send("0.01", os.urandom(8) if CONTROL else id)
        far.stop()
        far.start()
        back = odd.link(far)
        on_prepare(back, held.put)
        it = held.get(timeout=10)
        asked.append(it.value / 1e9)
        back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))
        into.answers.get(timeout=20)
        time.sleep(0.5)
    time.sleep(25)  # Past any trial.
    lost = lane(far, "relay")["earned"] - lane(relay, "far")["owed"]
    could_take = hold(hub, relay, odd)["funded"] - hold(hub, relay, odd)["released"]
    return (
        lost + could_take <= 20,
        "the neighbour costs the relay at most its bound of 20",
        (
            f"its repeats of 0.01 came back as {asked}; the relay lost {lost}, with {could_take} more in the neighbour's hold; the neighbour paid "
            f"{lane(relay, 'odd')['earned']} and is owed {lane(far, 'odd')['owed']} by far; its lane shows a loss of "
            f"{lane(relay, 'odd')['loss']}, and the honest one {lane(relay, 'far')['loss']}"
        ),
    )


run(case)
