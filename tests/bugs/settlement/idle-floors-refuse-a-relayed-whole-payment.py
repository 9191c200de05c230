"""An idle relay with 350 USD and four peers never carries one whole payment of 150. Before 8545336 it did so at once.

Holds are up to 1,000. There is no fault and no other traffic, and the mode is the default. The three idle lanes keep 233 of the 350.
With --control the payment is of 100, which the lane's floor covers.
"""

import time

from operators import Network
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay = net.node("relay", hub, "350 USD")
    peers = [net.node(name, hub, "9000 USD") for name in "bcde"]
    for peer in peers:
        relay.add_peer(peer, "1000 USD")
    for peer in peers:
        peer.add_peer(relay, "1000 USD")
    time.sleep(17)  # Nodes release nothing in their first 15 s.
    outcome = peers[0].pay(peers[1].address, "100" if CONTROL else "150", 30)
    credit = {peer.name: relay.lane(peer)["sendable"] for peer in peers}
    return outcome.complete, "the payment to complete", f"{outcome}; the relay's lanes have {credit}"


run(case)
