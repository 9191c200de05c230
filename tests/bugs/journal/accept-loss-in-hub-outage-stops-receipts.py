"""A node loses both mirrors' disks while its hub is down, and starts with accept_loss, as recovery.md says.

Its own disk has every commit, and it takes nothing in and relays nothing. With --control the hub stays up.
"""

import shutil
import signal
import time

from frame import run
from operators import Network, need
from restores import copies, pays_every_way, start_accepting_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c = net.line(3)
    need("a payment", lambda: a.pay(c.address, "10", 10).complete)
    time.sleep(4)
    if not control:
        net.main_hub.stop()
    b.stop(signal.SIGTERM)
    b.stop_mirrors()
    for folder in copies(b)[1:]:
        shutil.rmtree(folder)
    start_accepting_loss(b)
    return pays_every_way(a, b, c)


run(case)
