"""A hub accepts a loss and gets a new operator key. A lost deposit that is repeated under its own key is credited twice.

With --control the operator's key stays.
"""

import time

from operators import Network, need
from restores import has_hub, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    save(hub, "old")
    hub.start()
    order = ["ledger", "deposit", a.invite, "50", "USD", "--customer", "main", "--key", "wire-1"]
    hub.must(*order)
    need("the credit", lambda: a.balance() == 150)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))
    if not CONTROL:
        hub.replace_operator()
    hub.must(*order)
    time.sleep(2)
    return a.balance() == 150, "150 after deposits of 100 and 50", str(a.balance())


run(case)
