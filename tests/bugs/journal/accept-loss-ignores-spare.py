"""`accept_loss` starts from a former mirror's old log, though the spare that replaced it is up and has every commit.

A mirror is down for a while, so the listed spare takes its place, and it comes back as a spare. Ten credits follow.
Then the node's disk and the other mirror's are lost. The start is refused and advises `accept_loss`.
With --control the mirror is never down, so no spare is used.
"""

import shutil
import time

from journal_rig import Site, run
from operators import need, within


def case(net, control):
    hub = net.hub("york", "USD:2")
    site = Site(net, hub, spares=1).start()
    node, (first, second), (spare,) = site.primary, site.mirrors, site.spares
    hub.deposit(site.node, "100 USD")
    time.sleep(2)
    if not control:
        first.kill()
        in_use = lambda: {mirror["key"] for mirror in node.journal()["mirrors"] if mirror["caught_up"]}
        need("the spare", lambda: in_use() == {second.key, spare.key}, 30)
        first.start()
    for _ in range(10):
        need("a credit", lambda: node.credit("10"))
    time.sleep(5)
    before = node.balance()
    for lost in (node, second):
        lost.kill()
        shutil.rmtree(lost.data)
    second.start()
    node.start()
    need("the start to be refused", lambda: node.process.poll() is not None)
    print("refused:", node.log.read_text().splitlines()[-1])
    node.accept_loss()
    node.start()
    within(20, lambda: node.is_ready() or node.process.poll() is not None)
    time.sleep(4)
    if node.process.poll() is not None:
        return False, f"expected {before} or a refusal; seen: {node.log.read_text().splitlines()[-1]}"
    after = node.balance()
    return after not in (before, None), f"expected a balance of {before}; seen: {after}"


run(case)
