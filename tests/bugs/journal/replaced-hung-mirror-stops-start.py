"""A stopped node does not start with a new mirror in the place of one whose disk hangs, and logs nothing about it.

No standby and no spare. With --control the old mirror is killed.
"""

import time

from journal_rig import Mirror, Site, endpoints, run
from operators import need, within


def case(net, control):
    site = Site(net, net.hub("york", "USD:2"))
    node, (old, other) = site.primary, site.mirrors
    old.with_hangable_disk()
    site.start()
    need("a credit", node.credit)
    old.kill() if control else old.hung.touch()
    need("a credit", node.credit)
    time.sleep(2)
    node.kill()
    new = Mirror(net, site.node.folder / "new", site.node.key).start()
    node.set("mirrors", endpoints([new, other]))
    node.start().vouch()
    need("the start", node.is_ready)
    node.use_mirrors([new, other])
    if within(45, lambda: node.credit() and node.is_mirrored()):
        return False, "expected a start; seen: one"
    print(*node.log.read_text().splitlines()[-3:], sep="\n")
    return True, f"expected a start; seen: after 45 s it waits for {node.api('GET', '/ready')}"


run(case)
