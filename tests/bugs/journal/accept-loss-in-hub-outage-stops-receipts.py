"""A node loses both mirrors' disks while its hub is down, and starts with accept_loss, as recovery.md says.

Its own disk has every commit, and it takes nothing in and relays nothing. With --control the hub stays up.
"""

import shutil
import signal
import time

from frame import run
from operators import Network, need
from restores import copies, start_accepting_loss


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
    need("the links", lambda: all(peer["up"] for peer in b.peers().values()))
    time.sleep(3)
    paid = [a.pay(b.address, "10", 8), a.pay(c.address, "10", 8), b.pay(c.address, "10", 8)]
    return all(payment.complete for payment in paid), (
        f"expected all to complete on the holds; saw a to b {paid[0]}; a over b to c {paid[1]}; b to c {paid[2]}"
    )


run(case)
