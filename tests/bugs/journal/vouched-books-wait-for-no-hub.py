"""A node reboots with its mirrors while its hub is down, and its operator ends the wait as recovery.md says.

It must take in and relay, through any restart, since its books are whole.
With --control only the node's process restarts, and nothing is waited for.
"""

import time

from frame import run
from operators import need


def case(net, control):
    a, b, c = net.line(3)
    need("a payment", lambda: a.pay(c.address, "10", 10).complete)
    time.sleep(4)
    net.main_hub.stop()
    b.stop()
    if control:
        b.start()
    else:
        b.stop_mirrors()
        (b.folder / "data/not-restored").touch()
        b.start()
        b.restart()
    need("the links", lambda: all(peer["up"] for peer in b.peers().values()))
    time.sleep(3)
    paid = [a.pay(b.address, "10", 8), a.pay(c.address, "10", 8), b.pay(c.address, "10", 8)]
    return all(payment.complete for payment in paid), (
        f"expected all to complete on the holds; saw a to b {paid[0]}; a over b to c {paid[1]}; b to c {paid[2]}"
    )


run(case)
