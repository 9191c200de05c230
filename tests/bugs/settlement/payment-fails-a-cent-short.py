"""A payment that the capital and the caps allow fails with T04, because its lane is topped up to one cent less.

Node a has 9,000 at the hub, a capital of 1,000 and four idle peers. To pay 860 it asks three of them for credit back,
in amounts that are rounded down, and the lane stays at 859.99. With --control the payment is 850, which divides evenly.
"""

import sys
import time

from operators import SetupError, network


def main() -> int:
    amount = "850" if "--control" in sys.argv else "860"
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "9000 USD")
        a.must("capital", "USD", "--set", "1000")
        peers = [net.node(name, hub, "9000 USD") for name in "bcde"]
        for peer in peers:
            a.add_peer(peer, "2000 USD")
            peer.add_peer(a, "2000 USD")
        time.sleep(18)  # Nodes release nothing in their first 15 s.
        outcome = a.pay(peers[0].address, amount, 30)
        print(
            f"expected {amount} to arrive; it was {outcome}, and the lanes have {[a.lane(it)['sendable'] for it in peers]}"
        )
        return 0 if outcome.complete else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
