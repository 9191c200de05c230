"""A neighbour with no money shuts a connector to every other lane and to the node's own customers.

It keeps 512 packets of nothing with the connector, for a receiver of its own beyond it that answers after 12 s. With --control that receiver answers at once.
"""

import os
import time
from collections import Counter

from neighbour import USD, Member, limits
from operators import Network, need
from wire import CONTROL, Client, Prepare, fulfill, plain, reject, route, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)

    def carry(prepare: Prepare) -> bytes:
        if prepare.to != "g.out.odd":
            return fulfill(prepare.data)
        time.sleep(0 if CONTROL else 12)
        return reject("F99")

    connector = Client(b, "connector", carry)
    far, near = Client(a, "payer", balance="1000"), Client(b, "payer", balance="1000")
    route("g.out", connector, a)
    need("a packet", lambda: far.send(plain("g.out.shop", 1)) == "Fulfill")
    odd = Member(net.main_hub)
    b.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1)})
    link, seen, end = odd.link(b), Counter(), time.monotonic() + 30
    net.repeat(
        0.05,
        lambda: link.send(*(link.prepare(USD, [], "g.out.odd", [(0, b"", os.urandom(32))], 15) for _ in range(20))),
    )
    time.sleep(3)
    while time.monotonic() < end:
        seen.update(payer.send(plain("g.out.shop", 1)) for payer in (far, near))
        time.sleep(0.1)
    return seen["Fulfill"] > 0.9 * seen.total(), "honest packets still reach the connector", str(dict(seen))


run(case)
