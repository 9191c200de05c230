"""A hub accepts a loss, and then its latest data turns up and is put back. Each deposit in between is credited twice.

With --control the hub runs on the snapshot without accept_loss before it gets its latest data.
"""

import time

from operators import Network, need, within
from restores import has_hub, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    save(hub, "old")
    hub.start()
    hub.deposit(a, "5000 USD")
    save(hub, "latest")
    restore(hub, "old")
    need("the node to miss its hub", lambda: not has_hub(a))
    if CONTROL:
        hub.mirrors = [net.spawn("mirror", it, hub.log, {}) for it in hub.folder.glob("mirror-*/tallow.toml")]
        hub.process = net.spawn("hub", hub.config, hub.log, {})
        need("the proof", lambda: "has gone back" in a.log.read_text())
    else:
        start_accepting_loss(hub)
        need("the node to rejoin", lambda: has_hub(a))
    restore(hub, "latest")
    need("the node to miss its hub", lambda: not has_hub(a))
    hub.start()
    is_up = within(10, lambda: has_hub(a))
    time.sleep(2)
    return a.balance() == 5100, "5100 for deposits of 100 and 5000", f"{a.balance()}, with the hub up: {is_up}"


run(case)
