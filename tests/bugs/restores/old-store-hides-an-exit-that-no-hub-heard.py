"""A node pays a wallet while its hub is down, and is lost before the hub is back. It is restored from an old copy of its store.

In the control the hub comes back first.
"""

from frame import run
from old_store import bring_hub_back, is_paid_once
from operators import Network, Node


def case(net: Network, control: bool) -> tuple[bool, str]:
    def lose_first(node: Node) -> None:
        node.stop()
        net.main_hub.start()

    return is_paid_once(net, bring_hub_back if control else lose_first)


run(case)
