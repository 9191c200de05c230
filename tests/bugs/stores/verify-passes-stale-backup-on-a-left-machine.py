"""`backup verify` exits with 0 for a backup that is days old, beside a data folder that the node has left. It runs elsewhere.

The control runs it from a folder that has only the config and the key. Needs `cc`.
"""

import shutil
import signal

from frame import run
from operators import Clock, Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    node, left = net.node("a", net.hub("york", "USD:2"), "100 USD"), net.folder / "left"
    node.must("backup", "set", net.folder / "store")
    node.stop(signal.SIGTERM)
    left.mkdir()
    for file in (node.config, node.folder / "secret.key"):
        shutil.copy(file, left)
    if not control:
        shutil.copytree(node.folder / "data", left / "data")
    node.start()
    node.must("backup", "off")
    net.hubs[0].deposit(node, "500 USD")
    Clock(node).set_ahead(7 * 86_400)
    net.environment |= node.environment
    verified = net.run("backup", "verify", "--config", left / node.config.name)
    return verified.code == 3, f"expected exit 3; saw {verified.code}: {(verified.out or verified.err).splitlines()[0]}"


run(case)
