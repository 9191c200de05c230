"""A standby that missed a change of store takes the backup back to the old one, and nothing says so.

The control names the new store at the standby too.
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
    for config in pair.configs if control else [pair.configs[first]]:
        net.must("backup", "set", net.folder / "new", "--config", config)
    pair.stop(first)
    time.sleep(3)
    pair.start(first)
    pair.await_standby()
    node.must("deposit", "500", "USD", "--key", "cash")
    time.sleep(70)
    problems, verified = (
        node.must("status", "--json").json()["problems"],
        net.run("backup", "verify", "-c", pair.configs[first]),
    )
    pair.stop(0)
    pair.stop(1)
    destroy(node)
    node.must("backup", "set", net.folder / "new")
    node.must("restore")
    node.start()
    return bool(problems) or node.balance() == 600, (
        f"expected a problem, or 600 after the restore; saw {problems}, verify exit {verified.code}, and {node.balance()}"
    )


run(case)
