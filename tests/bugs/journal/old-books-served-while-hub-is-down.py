"""A node whose machine went back with its mirrors serves its old books if its hub is down at the start.

The node is restarted once more while the hub is still down. With --control the machine only loses power, and the node
must say what it waits for, and serve once the hub is back.
"""

import shutil
import time

from journal_rig import Site, run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub).start()
    node, machine = site.primary, [*site.mirrors, site.primary]
    hub.deposit(site.node, "100 USD")
    time.sleep(1.5)
    for number, copy in enumerate(machine):
        shutil.copytree(copy.data, net.folder / f"snapshot-{number}")
    need("a credit", lambda: node.credit("300"))
    time.sleep(1.5)
    hub.stop()
    for number, copy in enumerate(machine):
        copy.kill()
        if not control:
            shutil.rmtree(copy.data)
            shutil.copytree(net.folder / f"snapshot-{number}", copy.data)
    for process in machine:
        process.start()
    for _ in range(2):
        if within(5, node.is_ready) and node.balance() != 400:
            return True, f"expected a wait for the hub; seen: ready, with {node.balance()}"
        waits_for = node.journal()["waiting_for"]
        node.kill()
        node.start()
    hub.start()
    need("a start or a halt", lambda: node.process.poll() is not None or node.is_ready())
    is_right = node.balance() == 400 if control else "books are old" in node.log.read_text() and not node.is_ready()
    return not is_right, f"expected a wait, and then a halt or 400; seen: a wait for {waits_for}, then {node.balance()}"


run(case)
