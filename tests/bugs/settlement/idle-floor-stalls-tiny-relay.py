"""A relay with less than one largest packet leaves it with an idle lane, and a payment in pieces stops partway.

The relay has 80 USD and two peers with holds of up to 1,000. Each peer pays the other 150, in pieces. Each piece brings
the relay's money back. With --control the relay has 800.
"""

import sys
import time

from operators import SetupError, network

try:
    with network() as net:
        hub = net.hub("york", "USD:2")
        relay = net.node("relay", hub, "800 USD" if "--control" in sys.argv else "80 USD")
        b, c = peers = [net.node(name, hub, "5000 USD") for name in "bc"]
        for peer in peers:
            relay.add_peer(peer, "1000 USD")
            peer.add_peer(relay, "1000 USD")
        time.sleep(20)  # Nodes release nothing in their first 15 s.
        outcomes = [sender.pay(payee.address, "150", 8, mode="auto") for sender, payee in [(c, b), (b, c)]]
        credit = [relay.lane(peer)["sendable"] for peer in peers]
        print(f"expected: both complete; seen: {'; '.join(map(str, outcomes))}; the relay's lanes have {credit}")
        sys.exit(0 if all(outcome.complete for outcome in outcomes) else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
