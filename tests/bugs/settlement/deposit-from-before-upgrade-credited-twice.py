"""A node credits a deposit under the last release, and is upgraded. The hub loses it, and it is repeated under its key.

The guide says that it is credited once. With --control the node runs this release from the start.
"""

import signal
import time

from operators import Network, need
from restores import has_hub, node_of_last_release, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a = node_of_last_release(hub, "a", "100 USD", CONTROL)
    save(hub, "old")
    hub.start()
    order = ["ledger", "deposit", a.invite, "50", "USD", "--customer", "main", "--key", "wire-1"]
    hub.must(*order)
    need("the credit", lambda: a.balance() == 150)
    a.stop(signal.SIGTERM)
    a.start()
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))
    hub.must(*order)
    time.sleep(2)
    return a.balance() == 150, "150 after deposits of 100 and 50", str(a.balance())


run(case)
