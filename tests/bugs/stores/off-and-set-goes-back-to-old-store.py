"""The primary changes stores with `backup off` and `backup set`. A standby that missed it takes the backup back to the old store unnoticed.

The control leaves out `backup off`.
"""

import time

from frame import run
from pairs import Pair
from restores import destroy


def case(net, control):
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")
    net.hubs[0].must("ledger", "deposit", node.invite, "500", "USD")
    node.must("backup", "set", net.folder / "old")
    pair = Pair(node)
    first = pair.primary()
    if not control:
        net.must("backup", "off", "--config", pair.configs[first])
    net.must("backup", "set", net.folder / "new", "--config", pair.configs[first])
    pair.stop(first)
    time.sleep(3)
    pair.start(first)
    pair.await_standby()
    node.must("deposit", "500", "USD", "--key", "cash")
    time.sleep(70)
    problems = node.must("status", "--json").json()["problems"]
    pair.stop(0)
    pair.stop(1)
    destroy(node)
    node.must("backup", "set", net.folder / "new")
    node.must("restore")
    node.start()
    return bool(problems) or node.balance() == 600, (
        f"expected a problem, or 600 after the restore; saw {problems} and {node.balance()}"
    )


run(case)
