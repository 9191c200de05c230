"""With a second standby down, a primary whose links fail one after the other is not taken over.

Three mirrors, of which one is on the primary's machine, and two standbys.
One standby is down. The primary loses its link to one mirror, and then its machine.
The other two mirrors and the other standby ran throughout. With --control both standbys are up.
"""

import shutil
import time

from frame import run
from journal_rig import Proxy, Site
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    site = Site(net, net.hub("york", "USD:2"), standbys=2)
    primary, (first, second, beside) = site.primary, site.mirrors
    cut = Proxy(net, first.port)
    primary.set("mirrors", f"[{first.endpoint(cut.port)}, {second.endpoint()}, {beside.endpoint()}]")
    site.start()
    need("a credit", primary.credit)
    time.sleep(3)
    if not control:
        site.standbys[1].kill()
    time.sleep(3)
    need("a takeover to be possible", primary.can_take_over)
    cut.has_ended = True
    need("the loss to be noticed", lambda: not all(it["connected"] for it in primary.journal()["mirrors"]))
    need("a credit", primary.credit)
    said = primary.can_take_over()
    primary.kill()
    beside.kill()
    held = within(25, lambda: any(it.is_ready() and it.credit() for it in site.standbys))
    last = site.standbys[0].log.read_text().splitlines()[-1]
    if not held:
        cut.has_ended = False
        shutil.rmtree(primary.data)
        beside.start()
        need("the last primary to serve on an empty disk", primary.start().credit, 30)
    return held, f"expected a takeover; saw {held}. can_take_over was {said}. The standby's log ends: {last}"


run(case)
