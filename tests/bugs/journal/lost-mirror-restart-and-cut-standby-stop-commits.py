"""With three mirrors and a spare, a lost mirror, a plain restart of another and a standby that is down stop all commits.

The primary never stops, and its own disk, two mirrors and the spare are up and sound. Release 4724764 goes on.
With --control the standby stays up.
The fourth mirror is the one on the primary's machine, which votes in place of its data folder. --three leaves it out.
"""

import sys
import time

from journal_rig import Site, run
from operators import Network, within

MIRRORS = 3 if "--three" in sys.argv and "--control" not in sys.argv else 4


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, mirrors=MIRRORS, spares=1, standbys=1).start()
    hub.deposit(site.node, "100 USD")
    lost, restarted, *_ = site.mirrors
    if not control:
        site.standbys[0].kill()
    lost.kill()
    time.sleep(1)
    restarted.kill()
    restarted.start()
    works = within(40, site.primary.credit)
    answer = site.primary.api("GET", "/v1/accounts/main")
    return not works, f"expected a credit to be confirmed within 40 s; seen: {works}, {str(answer)[:230]}"


run(case)
