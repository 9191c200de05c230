"""A node's disk and one mirror go back, and neither the other mirror nor the hub had heard of what is lost.

Two voters are bad at once, which is beyond the fault model, and nothing is left to show it. So the node serves the
snapshot's books, whole. With --control the hub is up, and halts the node.
"""

import shutil
import time

from journal_rig import Site, run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub).start()
    node, (one, two) = site.primary, site.mirrors
    hub.deposit(site.node, "100 USD")
    time.sleep(1.5)
    two.kill()
    if not control:
        hub.stop()
    for number, copy in enumerate((node, one)):
        shutil.copytree(copy.data, net.folder / f"snapshot-{number}")
    need("a credit", lambda: node.credit("300"))
    time.sleep(1.5)
    for number, copy in enumerate((node, one)):
        copy.kill()
        shutil.rmtree(copy.data)
        shutil.copytree(net.folder / f"snapshot-{number}", copy.data)
    if not control:
        hub.start()
    for process in (one, two, node):
        process.start()
    within(20, lambda: node.process.poll() is not None or node.is_ready())
    seen = f"ready, with {node.balance()}" if node.is_ready() else node.log.read_text().splitlines()[-1]
    if control:
        return node.is_ready() and node.balance() != 400, f"expected a refusal, or a balance of 400; seen: {seen}"
    return node.balance() != 100 or not node.credit(), f"expected it to serve the snapshot's 100; seen: {seen}"


run(case)
