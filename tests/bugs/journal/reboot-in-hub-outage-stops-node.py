"""A node whose machine reboots while its hub is down serves no customer, since all its copies may have been put back.

If it waits, it says what ends that, relays meanwhile, and serves once its operator vouches. It has the layout that `init` makes,
with both mirrors on its machine. With --control only the node's process restarts.
With --strict it must serve with no operator.
"""

import sys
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
    is_strict = "--strict" in sys.argv
    if within(21 if is_strict else 8, b.ready):
        return pays_every_way(a, b, c)
    if is_strict:
        return False, f"expected it to serve with no operator; saw {b.api('GET', '/ready')}"
    if "tallow vouch" not in (said := str(b.api("GET", "/ready"))):
        return False, f"expected a wait that says what ends it; saw {b.api('GET', '/ready')}"
    if not (relayed := a.pay(c.address, "10", 10)).complete:
        return False, f"expected it to relay while it says {said}; saw {relayed}"
    b.must("vouch")
    need("the start", b.ready)
    return pays_every_way(a, b, c)


run(case)
