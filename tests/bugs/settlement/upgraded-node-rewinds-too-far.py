"""A node of the last release is upgraded to rejoin a hub that accepted a loss, and credits all its deposits again.

The hub's clock was an hour ahead when it started, and was then set right. With --control it was always right.
"""

import signal
import time

from operators import Clock, Hub, Network, need
from programs import SECOND_RELEASE
from restores import has_hub, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = Hub(net, "york", "init-hub", "york", "--asset=USD:2")
    clock = Clock(hub)
    clock.set_ahead(0 if CONTROL else 3600)
    hub.start()
    clock.set_ahead(0)
    newest, net.binary = net.binary, SECOND_RELEASE
    a = net.node("a", hub, "10000 USD")
    net.binary = newest
    save(hub, "old")
    hub.start()
    hub.deposit(a, "50 USD")
    restore(hub, "old")
    start_accepting_loss(hub)
    a.stop(signal.SIGTERM)
    a.start()
    need("the node to rejoin", lambda: has_hub(a))
    time.sleep(2)
    return a.balance() == 10050, "10050 for deposits of 10000 and 50", str(a.balance())


run(case)
