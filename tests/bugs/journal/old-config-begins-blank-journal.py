"""A config of the second release, which names no `first_start_file`, begins empty books once its mirrors are empty.

Both mirrors are moved and the old ones erased. The node is then restored from its first backup while its hub is down.
With --control the backup is of the present config.
"""

import re
import shutil

from journal_rig import Mirror, Site, run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    site = Site(net, hub).start()
    node = site.primary
    need("a credit", lambda: node.credit("100"))
    backup = node.config.read_text()
    new = [Mirror(net, site.node.folder / f"new-{number}", site.node.key).start() for number in range(2)]
    node.use_mirrors(new)
    keys = {mirror.key for mirror in new}
    need("the move", lambda: {mirror["key"] for mirror in node.journal()["mirrors"]} == keys and node.is_mirrored())
    hub.stop()
    for process in (node, *site.mirrors):
        process.kill()
        shutil.rmtree(process.data)
    node.config.write_text(re.sub(r"first_start_file = .*\n", "", node.config.read_text() if control else backup))
    for process in (*site.mirrors, node):
        process.start()
    need("a start or a refusal", lambda: node.process.poll() is not None or node.is_ready())
    if within(1, node.is_ready):
        return node.balance() != 100, f"expected a refusal, or a balance of 100; seen: {node.balance()}"
    refusal = node.log.read_text().splitlines()[-1]
    return "no copy has the journal" not in refusal, f"expected a refusal; seen: {refusal}"


run(case)
