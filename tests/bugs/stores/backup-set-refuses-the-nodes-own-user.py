"""A node that runs as root on files of another user, as in a container with a mounted folder, cannot be given a folder store.

It needs root. With --control the key is root's.
"""

import os

from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    if not control:
        os.chown(a.folder / "secret.key", 1000, 1000)
    a.restart()
    answer = a.run("backup", "set", net.folder / "store")
    return answer.code == 0, f"expected the node's own user to set its store; saw {answer.code}: {answer.last_line}"


run(case)
