"""With a standby and three mirrors, one of them down, the last primary does not start after another mirror restarts with it.

Three of the four copies are sound and up. With --control the second mirror keeps running.
The fourth mirror is the one on the primary's machine, which votes in place of its data folder. --three leaves it out.
"""

import sys
import time

from journal_rig import Site, run
from operators import need, within

MIRRORS = 3 if "--three" in sys.argv else 4


def case(net, control):
    site = Site(net, net.hub("york", "USD:2"), mirrors=MIRRORS, standbys=1).start()
    need("a credit", site.primary.credit)
    site.mirrors[2].kill()
    need("a credit", site.primary.credit)
    time.sleep(1)
    lost = [site.standbys[0], site.primary, *site.mirrors[3:]] + ([] if control else [site.mirrors[0]])
    for process in lost:
        process.kill()
    for process in reversed(lost):
        process.start()
    serves = within(45, lambda: site.primary.credit() or site.standbys[0].credit())
    return not serves, f"expected a start; seen: {'one' if serves else site.primary.api('GET', '/ready')}"


run(case)
