"""A lane whose top-up was refused stays empty after its peer opens a hub account, if the node's balance is zero.

All of a's money is in the idle lane to b. With --control c has its hub account from the start.
"""

import sys
import time

from operators import Node, SetupError, network


def main() -> int:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, b = [net.node(name, hub, "1000 USD") for name in "ab"]
        c = Node(net, "c", "init", "c", "--hub", hub.invite, "--asset", "USD")
        c.start()
        if "--control" in sys.argv:
            hub.deposit(c, "100 USD")
        for peer, wait in ((c, 2), (b, 20)):
            a.add_peer(peer, "1000 USD")
            peer.add_peer(a, "1000 USD")
            time.sleep(wait)
        hub.deposit(c, "100 USD")
        time.sleep(15)
        outcome = a.pay(c.address, "50", 25)
        print(f"expected 50 paid to c; {outcome}; b's lane has {a.lane(b)['sendable']}, c's {a.lane(c)['sendable']}")
        return 0 if outcome.complete else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
