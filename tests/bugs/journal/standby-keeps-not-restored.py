"""A standby that is given `not-restored`, and finds that another instance serves, must not use it at a later takeover.

After a reboot the primary waits for the hub, and dies. With --control the standby never had the file.
With --alone the primary is given the file for its start after the reboot, and must serve.
"""

import sys
import time

from frame import run
from journal_rig import Site
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, standbys=1).start(60)
    primary, standby = site.primary, site.standbys[0]
    hub.deposit(site.node, "100 USD")
    time.sleep(2)
    standby.kill()
    # One for its start, and one that it finds later.
    for step in (standby.start, lambda: None):
        if not control:
            (standby.data / "not-restored").touch()
        step()
        time.sleep(4)
    hub.stop()
    for process in [primary, *site.mirrors]:
        process.kill()
    if "--alone" in sys.argv:
        (primary.data / "not-restored").touch()
    for process in [primary, *site.mirrors]:
        process.start()
    if "--alone" in sys.argv:
        return within(40, primary.credit), f"expected it to serve; saw {primary.api('GET', '/ready')}"
    need("the wait", lambda: "not-restored" in str(primary.api("GET", "/ready")), 40)
    need("a standby", lambda: primary.journal()["standby"]["can_take_over"], 40)
    primary.kill()
    need("the takeover", lambda: not standby.journal()["standby"]["is_standby"], 40)
    served, said = within(8, standby.credit), standby.api("GET", "/ready")
    return not served and "not-restored" in str(said), f"expected it to wait for the hub; saw {said}"


run(case)
