"""A node that is told to stop just before it starts again in place must exit.

It meets damage in its index as it starts, and gets SIGTERM before its first second is over. With --control the
signal comes once it serves again.
"""

import time

from frame import run
from journal_rig import Site
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    site = Site(net, net.hub("york", "USD:2")).start()
    node = site.primary
    site.fill_index(node)
    node.kill()
    node.damage_index()
    node.log.write_text("")
    node.start()
    if control:
        need("the node", node.credit)
    need("the damage to be met", lambda: "damaged" in node.log.read_text())
    time.sleep(0.2)
    node.process.terminate()
    within(20, lambda: node.process.poll() is not None)
    code, last = node.process.poll(), node.log.read_text().splitlines()[-1]
    return code is not None, f"expected it to exit; saw {code}, and: {last}"


run(case)
