"""Two whole payments of a node's own customer both fail when its capital covers either, but not both at once.

The node has 10,000 USD, a capital of 600, and three peers at `--hold 1000`. It pays two of them 400 each, at once.
With --control the second payment is made when the first has ended.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from operators import SetupError, link, network

try:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, *peers = (net.node(name, hub, "10000 USD") for name in "abcd")
        a.must("capital", "USD", "--set", "600")
        for peer in peers:
            link(a, peer, "1000 USD")
        time.sleep(20)  # Nodes release nothing in their first 15 s.
        with ThreadPoolExecutor(1 if "--control" in sys.argv else 2) as pool:
            outcomes = list(pool.map(lambda peer: a.pay(peer.address, "400", 30), peers[:2]))
        credit = [a.lane(peer)["sendable"] for peer in peers]
        print(f"expected: both complete; seen: {'; '.join(map(str, outcomes))}; the lanes have {credit}")
        sys.exit(0 if all(outcome.complete for outcome in outcomes) else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
