"""A node whose free money is less than one largest packet funds no lane, so its customer cannot pay at all.

A new node has 80 USD, all its customer's, and one live peer at `--hold 1000`, whose largest packet is 100 by default.
The customer pays 10. With --later the node begins with 600, the customer spends that, is paid 80, and then pays 10.
There is no fault. With --control the hold is 100.
"""

import sys
import time

from operators import SetupError, network

LATER = "--later" in sys.argv
hold = 100 if "--control" in sys.argv else 1000

try:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, b = net.node("a", hub, "600 USD" if LATER else "80 USD"), net.node("b", hub, "9000 USD")
        a.add_peer(b, f"{hold} USD")
        b.add_peer(a, f"{hold} USD")
        time.sleep(3)
        if LATER and not (
            a.pay(b.address, "600", 30, mode="auto").complete and b.pay(a.address, "80", 30, mode="auto").complete
        ):
            raise SetupError("the first payments did not complete")
        outcome = a.pay(b.address, "10", 30)
        print(
            f"expected: complete; seen: {outcome}, with {a.get('/v1/books')[0]['at_hub']} free at the hub "
            f"and {a.lane(b)['sendable']} on the lane; status names {a.get('/v1/status').get('problems')}"
        )
        sys.exit(0 if outcome.complete else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
