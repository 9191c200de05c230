"""A neighbour that poses as the previous release makes a relay keep 10 KB for each packet of its lane's count.

It sends itself bundles of 256 parts of dust, and never answers. Each then counts as one packet, and the relay keeps its Prepare
to ask with. What it keeps shows in what it sends on the next connection. With --control the bundles are single packets.
"""

import time
from contextlib import closing

from neighbour import FUND, USD, Member, lane, limits
from operators import Network, need
from rawlink import PREPARE, Caller, Peer
from wire import CONTROL, run

COUNT = 40

Peer.poses_as_previous = True


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay, odd = net.node("relay", hub, "10000 USD"), Member(hub, money="20")
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    odd.order(FUND, relay, 20)
    peer = odd.link(relay)
    need("credit", lambda: lane(relay, "odd")["receivable"] and lane(relay, "odd")["sendable"])
    to, parts = ("g.self", 1) if CONTROL else ("g." + "x" * 1000, 256)

    def overdue() -> int:
        return int(relay.peers()["odd"]["lanes"][0]["overdue"]["count"])

    def send_more() -> bool:
        peer.send(peer.prepare(USD, [(odd.key, USD)], to, [(1000, b"", bytes(32))] * parts, 1.5))
        return overdue() >= COUNT

    need("overdue flights", send_more, 60)
    time.sleep(2)
    flights, sizes = overdue(), []
    with closing(Caller(relay.port, odd.secret)) as again:
        again.send(b"\0\1")
        while len(sizes) < flights:
            if (frame := again.frame())[0] == PREPARE:
                sizes.append(len(frame))
    return (
        max(sizes) <= 512,
        "a flight that counts as one packet keeps at most 512 bytes",
        f"{flights} such flights keep {sum(sizes)} bytes",
    )


run(case)
