"""For 15 s after a relay's restart, a neighbour with a bound of 20 has it keep all the bytes that it can send.

The neighbour leaves 5 in flight at the crash, which makes a ceiling. Afterwards it holds its room with a bundle of its own, and sends millionths
marked `resent`, each with 250 KiB of trailing bytes. Each may ask its next hop, and the relay keeps its whole frame meanwhile.
With --control they are not marked.
"""

import os
import time

from neighbour import FUND, USD, Member, lane, units
from operators import Network, need
from rawlink import resident_mib
from wire import CONTROL, run

COUNT, PADDING = 4000, bytes(250 << 10)


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay, odd = net.node("relay", hub, "10000 USD"), Member(hub, money="20")
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": {USD: {"hold": "10", "cap": "10", "largest_packet": "5"}}})
    odd.order(FUND, relay, 20)
    peer = odd.link(relay)
    need("credit", lambda: lane(relay, "odd")["receivable"] == 20 and lane(relay, "odd")["sendable"] == 10)

    def prepare(amount: int, flags: bytes = b"\0\0") -> bytes:
        return peer.prepare(USD, [(odd.key, USD)], "g.self", [(amount, b"", os.urandom(32))], 15, flags=flags)

    peer.send(prepare(units(5)))
    need("the bundle", lambda: peer.others.qsize() and peer.others.get()[0] == 2)
    relay.restart()
    peer = odd.link(relay)
    time.sleep(0.5)
    for power in range(33, -1, -1):  # Takes all of the room that the ceiling leaves.
        peer.send(prepare(1 << power))
    time.sleep(0.2)
    before, until = resident_mib(relay.process), time.time() + 11
    for sent in range(COUNT):
        peer.send(prepare(1000, b"\0\0" if CONTROL else b"\1\0") + PADDING)
        if time.time() > until:
            break
    time.sleep(0.5)
    grown = resident_mib(relay.process) - before
    return (
        grown < 64,
        "repeats that wait take at most 16 MiB, and a packet in flight about 512 bytes",
        f"{sent + 1} bundles of a millionth made the relay grow by {grown} MiB",
    )


run(case)
