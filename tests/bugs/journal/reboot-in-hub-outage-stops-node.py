"""A node whose machine reboots while its hub is down serves no customer, since all its copies may have been put back.

It says what ends the wait, relays meanwhile, and serves once its operator vouches. It has the layout that `init` makes,
with both mirrors on its machine. With --control only the node's process restarts.
"""

import time

from frame import run
from operators import Network, need, within
from restores import pays_every_way


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c = net.line(3)
    need("a first payment", lambda: a.pay(c.address, "10").complete)
    time.sleep(3)
    net.main_hub.stop()
    b.stop()
    if control:
        b.start()
        return pays_every_way(a, b, c)
    b.stop_mirrors()
    b.launch()
    if within(8, b.ready) or "tallow vouch" not in (said := str(b.api("GET", "/ready"))):
        return False, f"expected a wait that says what ends it; saw {b.api('GET', '/ready')}"
    if not (relayed := a.pay(c.address, "10", 10)).complete:
        return False, f"expected it to relay while it says {said}; saw {relayed}"
    b.must("vouch")
    need("the start", b.ready)
    return pays_every_way(a, b, c)


run(case)
