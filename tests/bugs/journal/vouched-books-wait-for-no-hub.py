"""A node reboots with its mirrors while its hub is down, and its operator ends the wait as recovery.md says.

It must take in and relay, through any restart, since its books are whole.
With --control only the node's process restarts, and nothing is waited for.
"""

import time

from frame import run
from operators import need
from restores import pays_every_way, start_vouching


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
        start_vouching(b)
        b.restart()
    return pays_every_way(a, b, c)


run(case)
