"""A standby that is vouched for while another instance serves must not use that word at a later takeover.

After a reboot the primary waits for the hub, and dies. With --control the standby never had the word.
With --alone the primary is vouched for after the reboot, and must serve.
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
    standby.start()
    for _ in range(2):
        if not control:
            standby.run("vouch")
        time.sleep(4)
    hub.stop()
    for process in [primary, *site.mirrors]:
        process.kill()
    for process in [primary, *site.mirrors]:
        process.start()
    if "--alone" in sys.argv:
        need("the wait", lambda: primary.waits_for("hub york"), 40)
        primary.vouch()
        return within(40, primary.credit), f"expected it to serve; saw {primary.api('GET', '/ready')}"
    need("the wait", lambda: primary.waits_for("hub york"), 40)
    need("a standby", lambda: primary.journal()["standby"]["can_take_over"], 40)
    primary.kill()
    need("the takeover", lambda: not standby.journal()["standby"]["is_standby"], 40)
    served, said = within(8, standby.credit), standby.api("GET", "/ready")
    return not served and standby.waits_for("tallow vouch"), f"expected it to wait for the hub; saw {said}"


run(case)
