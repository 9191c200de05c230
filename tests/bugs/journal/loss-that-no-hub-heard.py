"""A node's disk and one mirror go back, and neither the other mirror nor the hub had heard of what is lost.

Two voters are bad at once, which is beyond the fault model, and nothing is left to show it. It may serve the
snapshot's books, but only whole. With --strict it must refuse, or have the confirmed credit.
With --control the hub is up, and halts the node.
"""

import shutil
import sys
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
    if control or "--strict" in sys.argv:
        return node.is_ready() and node.balance() != 400, f"expected a refusal, or a balance of 400; seen: {seen}"
    is_whole = node.waits_for("tallow vouch") or (node.balance() in (100, 400) and node.credit())
    return not is_whole, f"expected it to serve whole books, or to ask its operator; seen: {seen}"


run(case)
