"""Three whole payments that reach a short relay together all fail, though the relay can carry each of them in turn.

The relay has 600 USD and four peers with holds of up to 1,000. Three peers each pay 250 to another peer, with the
default mode and timeout. Nothing else goes on. With --control each payment is made when the last has ended.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from operators import SetupError, network

try:
    with network() as net:
        hub = net.hub("york", "USD:2")
        relay = net.node("relay", hub, "600 USD")
        b, c, d, e = peers = [net.node(name, hub, "5000 USD") for name in "bcde"]
        for peer in peers:
            relay.add_peer(peer, "1000 USD")
        for peer in peers:
            peer.add_peer(relay, "1000 USD")
        time.sleep(20)  # Nodes release nothing in their first 15 s.
        with ThreadPoolExecutor(1 if "--control" in sys.argv else 3) as pool:
            outcomes = list(pool.map(lambda pair: pair[0].pay(pair[1].address, "250", 30), [(b, c), (c, d), (d, e)]))
        credit = [relay.lane(peer)["sendable"] for peer in peers]
        print(f"expected: all complete; seen: {'; '.join(map(str, outcomes))}; the relay's lanes have {credit}")
        sys.exit(0 if all(outcome.complete for outcome in outcomes) else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
