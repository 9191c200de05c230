"""`backup verify` exits with 0 for a backup that is days old, on the machine of a standby that is stopped. The primary runs.

The control runs it from a folder that has only the config and the key. Needs `cc`.
"""

import shutil
import signal

from frame import run
from operators import Clock, Network
from pairs import Pair


def case(net: Network, control: bool) -> tuple[bool, str]:
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")
    store = net.folder / "store"
    node.must("backup", "set", store)
    pair = Pair(node)
    standby = 1 - pair.primary()
    pair.stop(standby, signal.SIGTERM)
    net.must("backup", "off", "--config", pair.configs[1 - standby])
    net.hubs[0].deposit(node, "500 USD")
    if control:
        shutil.rmtree(pair.configs[standby].parent / "data")
    Clock(node).set_ahead(7 * 86_400)
    net.environment |= node.environment
    verified = net.run("backup", "verify", "--config", pair.configs[standby])
    return verified.code == 3, f"expected exit 3; saw {verified.code}: {(verified.out or verified.err).splitlines()[0]}"


run(case)
