"""After one neighbour has padded the tables once, a node that restarts fails payments for good (F02) to a node that it has just paid.

The neighbour, a peer of a only, invents 30 MiB of nodes and leaves. Two honest nodes join behind a. Node c pays the further one, and restarts.
Its peer b has spent its allowance for c, and serves the table in order of arrival at 256 KiB a second. With --control nothing is invented.
"""

import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gossip import Table, announcement
from operators import carries, link, need
from rawlink import Peer, add_neighbour
from wire import CONTROL, run


def case(net):
    a, b, c = net.line(3)
    table = Table(peer := Peer(a, add_neighbour(a)))
    table.add(*(announcement(Ed25519PrivateKey.generate(), [], padding=60_000) for _ in range(520 * (not CONTROL))))
    need("the announcements to be read", table.is_read)
    time.sleep(3)
    peer.close()
    d, e = (net.node(name, net.main_hub, "10000 USD") for name in "de")
    link(a, d, "1000 USD")
    link(d, e, "1000 USD")
    need("a payment from c to e", lambda: c.pay(e.address, "1").complete or time.sleep(1), 40)
    c.stop(15)
    c.start()
    need("the link", lambda: carries(c, b))
    began, paid = time.monotonic(), []
    while time.monotonic() < began + 60 and not (paid and paid[-1].complete):
        paid.append(c.pay(e.address, "1"))
        time.sleep(1)
    took = time.monotonic() - began
    return (
        paid[-1].complete and took < 10,
        "c pays e again within 10 s of its restart",
        f"{len(paid)} payments in {took:.0f} s, the last: {paid[-1]}; the earlier ones: { {it.why for it in paid[:-1]} }",
    )


run(case)
