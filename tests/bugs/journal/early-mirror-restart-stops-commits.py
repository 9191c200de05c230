"""The standby is down, one of three mirrors falls silent, and another restarts before the primary has noticed. Commits stop.

The primary, two mirrors and the spare are sound. With --control the restart comes 13 s later.
The fourth mirror is the one on the primary's machine, which votes in place of its data folder. --three leaves it out.
"""

import sys
import time

from frame import run
from journal_rig import Site
from operators import Network, within

MIRRORS = 3 if "--three" in sys.argv else 4


def case(net: Network, control: bool) -> tuple[bool, str]:
    site = Site(net, net.hub("york", "USD:2"), mirrors=MIRRORS, spares=1, standbys=1).start()
    silent, restarted, *_ = site.mirrors
    site.standbys[0].kill()
    silent.pause()
    time.sleep(13 if control else 1)
    restarted.kill()
    restarted.start()
    works = within(35, site.primary.credit)
    status, _ = site.primary.api("GET", "/v1/accounts/main")
    return works, f"expected a credit to be confirmed within 35 s; seen: {works}, and a read gets {status}"


run(case)
