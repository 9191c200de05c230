"""On a lane that was added to a live link, a next hop that cannot commit has a neighbour cleared of its loss.

As stalled-next-hop-clears-blame, but the USD lane is the link's second, and far opens it first. So far's `Capturing`
comes before the relay has the lane. With --control the relay opens it first.
"""

import time

from neighbour import USD, lane, limits
from operators import Network, Node, link, need
from ring import Ring
from wire import CONTROL, run


def add_lane(relay: Node, far: Node) -> None:
    link(relay, far, "100 ZAR@york")
    order = [(relay, far), (far, relay)]
    for node, peer in order if CONTROL else order[::-1]:
        node.put(f"/v1/peers/{peer.name}/lanes/{USD}", limits(1000, 500)[USD])
        time.sleep(0.5)
    need("the new lane", lambda: lane(relay, "far", USD)["sendable"] == 1000)


def case(net: Network) -> tuple[bool, str, str]:
    made = Ring(net, add_lane, ("USD", "ZAR"))
    made.fulfil_while_far_stalls(2, 8, 0.5)
    return made.verdict()


run(case)
