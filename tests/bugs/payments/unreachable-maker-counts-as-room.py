"""A payment in pieces begins on the room of a maker that has no way to the receiver, and ends partial.

The maker on the route may take 100 USD in all. A second has room, and no peer but the sender. A payment of 300 USD must not begin.
With --control the second is no peer of the sender.
"""

from frame import run
from operators import link, need
from shillings import small_maker_and_another


def case(net, control):
    way, other = small_maker_and_another(net)
    if not control:
        link(way.sender, other, "100 USD@york")
        need("both makers' prices", lambda: way.quote("1") and len(way.sender.get("/v1/prices")["snapshots"]) == 2)
    paid = way.pay("300", timeout_s=5, mode="auto")
    return paid.sent == 0, f"expected nothing sent; saw {paid}"


run(case)
