"""When a neighbour fills a node's table with invented nodes, a real node is dropped and hundreds of invented ones stay. It can no longer be paid.

Standing is not divided by size, so a few large announcements each get more of the walks than a distant real node.
With --control the neighbour invents 20 MiB, which leaves the table under its limit.
"""

import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gossip import Table, announcement
from neighbour import USD
from operators import need
from rawlink import Peer, add_neighbour, public, raw
from wire import CONTROL, run


def case(net):
    first, *_, last = net.line(11)
    need("a payment", lambda: first.pay(last.address, "1").complete)
    odd, ring = add_neighbour(first), [Ed25519PrivateKey.generate() for _ in range(330 if CONTROL else 545)]
    keys = [public(secret) for secret in ring]
    table = Table(Peer(first, odd))
    table.add(announcement(odd, [(USD, key) for key in (raw(first.key), *keys)]))
    for at, secret in enumerate(ring):
        lanes = [(USD, keys[(at + step) % len(keys)]) for step in (-2, -1, 1, 2)] + [(USD, public(odd))]
        table.add(announcement(secret, lanes, padding=62_000))
    need("the announcements to be read", table.is_read, 40)
    paid = []
    for _ in range(8):
        time.sleep(5)
        paid.append(first.pay(last.address, "1", 2))
    return (
        all(it.complete for it in paid),
        "eight payments in 40 s are complete",
        f"{[(it.state, it.why[:3]) for it in paid]}; the last: {paid[-1]}; nodes known: {first.get('/v1/status')['known_nodes']}",
    )


run(case)
