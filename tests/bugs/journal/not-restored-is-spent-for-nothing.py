"""With a standby, the operator's word must end the wait for a hub, and no restart leave that to the standby.

The site reboots while the hub is down. The operator vouches at the instance that asks for it.
With --control the standby is left down.
"""

import time

from frame import run
from journal_rig import Site
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, standbys=1)
    primary, standby = site.primary, site.standbys[0]
    site.start(60)
    hub.deposit(site.node, "100 USD")
    time.sleep(2)
    hub.stop()
    for process in [primary, standby, *site.mirrors]:
        process.kill()
    for process in [primary, *site.mirrors] + ([] if control else [standby]):
        process.start()
    need("the advice", lambda: primary.waits_for("hub york"), 40)
    time.sleep(4)
    primary.vouch()
    held = within(25, lambda: primary.credit() or standby.credit())
    said = [it.api("GET", "/ready")[1] for it in (primary, standby)]
    return held, f"expected the node to serve; saw {held}. {said}"


run(case)
