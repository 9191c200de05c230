"""A node whose machine reboots while its hub is down serves no customer until the hub is back, though its holds are full.

It has the layout that `init` makes, with both mirrors on its machine. With --control only the node's process restarts.
"""

import sys
import time

from operators import SetupError, network

try:
    with network() as net:
        a, b, c = net.line(3)
        if not a.pay(c.address, "10").complete:
            raise SetupError("no first payment")
        time.sleep(3)
        net.main_hub.stop()
        b.stop()
        if "--control" not in sys.argv:
            b.stop_mirrors()
        try:
            b.start()
        except SetupError:
            time.sleep(1)
        own, relayed, received = b.pay(c.address, "10", 10), a.pay(c.address, "10", 10), a.pay(b.address, "10", 10)
        print(f"expected: all complete; seen: b's own {own}; through b {relayed}; to b {received}")
        sys.exit(0 if own.complete and relayed.complete and received.complete else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
