"""A payment in pieces begins on the room of a maker whose only peer is the maker on the route, and ends partial.

The maker on the route may take 100 USD in all. A second has room, but a way through it would pass the first twice.
A payment of 300 USD must not begin. With --control the second has no peer.
"""

import time

from frame import run
from operators import need
from shillings import small_maker_and_another


def case(net, control):
    way, other = small_maker_and_another(net)
    if not control:
        for one, peer in ((way.maker, other), (other, way.maker)):
            one.must("peer", "add", peer.invite, "--hold", "100 USD@york", "--hold", "13000 KES@york")
        need("both makers' prices", lambda: way.quote("1") and len(way.sender.get("/v1/prices")["snapshots"]) == 2)
    time.sleep(2)
    paid = way.pay("300", timeout_s=5, mode="auto")
    return paid.sent == 0 or paid.complete, f"expected all or nothing sent; saw {paid}"


run(case)
