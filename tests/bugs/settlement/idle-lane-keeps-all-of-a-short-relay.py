"""A relay that has less than a large packet puts all of it in its first lane, and never asks it back for another lane.

The relay has 40 USD and two peers with holds of up to 1,000. There is no fault and no other traffic. b pays 1 USD to c through it, and
gets T04 until the timeout, while all 40 lie unused in b's own hold. With --control the relay has 400.
"""

import time

from operators import Network
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay = net.node("relay", hub, "400 USD" if CONTROL else "40 USD")
    peers = [net.node(name, hub, "9000 USD") for name in "bc"]
    for peer in peers:
        relay.add_peer(peer, "1000 USD")
    for peer in peers:
        peer.add_peer(relay, "1000 USD")
    time.sleep(17)  # Nodes release nothing in their first 15 s.
    poor, rich = sorted(peers, key=lambda peer: float(relay.lane(peer)["sendable"]))
    outcome = rich.pay(poor.address, "1", 20)
    credit = {peer.name: relay.lane(peer)["sendable"] for peer in peers}
    return outcome.complete, "1 USD to pass the relay", f"{outcome}; its lanes have {credit}"


run(case)
