"""A node pays a wallet while its hub is down, and restarts before the hub is back. It is restored from an old copy of its store.

The control leaves out the restart.
"""

from frame import run
from old_store import bring_hub_back, is_paid_once
from operators import Network, Node


def case(net: Network, control: bool) -> tuple[bool, str]:
    def then(node: Node) -> None:
        if not control:
            node.restart()
        bring_hub_back(node)

    return is_paid_once(net, then)


run(case)
