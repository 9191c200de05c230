"""A node reboots with its mirrors while its hub is down. It follows recovery.md ("If none will come, and no disk was put
back, use accept_loss"), and then takes nothing in and relays nothing, through any restart, though its books are whole.

With --control only the node's process restarts, without the setting.
"""

import time

from frame import run
from operators import need
from restores import start_accepting_loss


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
        start_accepting_loss(b)
    need("the links", lambda: all(peer["up"] for peer in b.peers().values()))
    time.sleep(3)
    paid = [a.pay(b.address, "10", 8), a.pay(c.address, "10", 8), b.pay(c.address, "10", 8)]
    return all(payment.complete for payment in paid), (
        f"expected all to complete on the holds; saw a to b {paid[0]}; a over b to c {paid[1]}; b to c {paid[2]}"
    )


run(case)
