"""A payment in pieces begins on the room of a maker whose only peer is the maker on the route, and ends partial.

The maker on the route may take 100 USD in all. A second has room, but a way through it would pass the first twice.
A payment of 300 USD must not begin. With --control the second has no peer.
"""

import time

from frame import run
from operators import Feed, need


def case(net, control):
    prices = '{"KES": "0.00775"}'
    way = net.corridor("100 USD", "13000 KES", prices, position_limits={"USD": "100", "KES": "130000"})
    other = net.maker("other", net.hubs[0], "1000 USD", "130000 KES")
    Feed(other, prices)
    other.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "KES@york"], "depth": "1000000", "loss_budget": "100000"}
    other.put("/v1/maker", terms | {"position_limits": {"USD": "1000", "KES": "130000"}})
    if not control:
        for one, peer in ((way.maker, other), (other, way.maker)):
            one.must("peer", "add", peer.invite, "--hold", "100 USD@york", "--hold", "13000 KES@york")
        need("both makers' prices", lambda: way.quote("1") and len(way.sender.get("/v1/prices")["snapshots"]) == 2)
    time.sleep(2)
    paid = way.pay("300", timeout_s=5, mode="auto")
    return paid.sent == 0 or paid.complete, f"expected all or nothing sent; saw {paid}"


run(case)
