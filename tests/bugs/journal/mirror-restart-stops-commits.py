"""With a standby, three mirrors and a spare, one lost mirror and a plain restart of another stop the node for good.

The primary never stops, and its own disk, two mirrors and the spare are up and sound. Release 4724764 goes on.
With --control the second mirror is not restarted.
The fourth mirror is the one on the primary's machine, which votes in place of its data folder. --three leaves it out.
"""

import sys
import time

from journal_rig import Site, run
from operators import within

MIRRORS = 3 if "--three" in sys.argv else 4


def case(net, control):
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, mirrors=MIRRORS, spares=1, standbys=1).start()
    hub.deposit(site.node, "100 USD")
    lost, restarted, *_ = site.mirrors
    lost.kill()
    time.sleep(1)
    if not control:
        restarted.kill()
        restarted.start()
    instances = [site.primary, *site.standbys]
    works = within(45, lambda: any(instance.credit() for instance in instances))
    answer = site.primary.api("GET", "/v1/accounts/main")
    return not works, f"expected a credit to be confirmed within 45 s; seen: {works}, {str(answer)[:230]}"


run(case)
