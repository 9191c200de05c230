"""A stopped node does not start with an empty mirror in the place of a lost one, if it had used that mirror before.

No standby and no spare. The first mirror is moved to a new machine, which is later lost, and the first machine is taken
again, with an empty disk. With --control the empty mirror has a new key.
"""

import shutil

from journal_rig import Mirror, Site, endpoints, run
from operators import need, within


def case(net, control):
    site = Site(net, net.hub("york", "USD:2")).start()
    node, (first, other) = site.primary, site.mirrors
    need("a credit", node.credit)
    second = Mirror(net, site.node.folder / "second", site.node.key).start()
    node.use_mirrors([second, other])
    in_use = lambda: {mirror["key"] for mirror in node.journal()["mirrors"]}
    need("the move", lambda: in_use() == {second.key, other.key} and node.is_mirrored())
    need("a credit", node.credit)
    first.kill()
    shutil.rmtree(first.data)
    second.kill()
    need("a credit", node.credit)
    node.kill()
    empty = (Mirror(net, site.node.folder / "third", site.node.key) if control else first).start()
    node.set("mirrors", endpoints([empty, other]))
    node.start().vouch()
    need("the start", node.is_ready)
    node.use_mirrors([empty, other])
    if within(45, lambda: node.credit() and in_use() == {empty.key, other.key} and node.is_mirrored()):
        return False, "expected a start; seen: one"
    return True, f"expected a start; seen: after 45 s it waits for {node.api('GET', '/ready')}"


run(case)
