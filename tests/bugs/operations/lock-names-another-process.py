"""In a container, `data/lock` holds a process id that means another process on the host, where the guides used it.

The node runs in a PID namespace of its own, as under deploy/compose.yml, with its folder shared. The guides' way to stop
it must reach it. With --control it runs with no namespace. This needs `unshare` and user namespaces.
"""

import subprocess
from pathlib import Path

from frame import run
from operators import Network, Node, need, within

GUIDES = Path(__file__).resolve().parents[3] / "docs/guides"


def case(net: Network, control: bool) -> tuple[bool, str]:
    node = Node(net, "a", "init", "a", "--hub", net.hub("york", "USD:2").invite)
    node.start_mirrors()
    # The shell stands for tini, which is the container's first process.
    box = [] if control else ["unshare", "-rpf", "--kill-child", "--mount-proc", "sh", "-c", '"$@"; exit', "sh"]
    with node.log.open("ab") as log:
        process = subprocess.Popen([*box, net.binary, "node", "--config", node.config], env=net.environment, stderr=log)
    net.cleanup.callback(process.wait)
    net.cleanup.callback(process.kill)
    need("the node to start", node.ready)
    codes = [node.run("stop").code, node.run("stop").code]
    within(10, lambda: process.poll() is not None)
    mirrors = [mirror.poll() for mirror in node.mirrors]
    guides = [page.name for page in GUIDES.glob("*.md") if "data/lock" in page.read_text()]
    held = codes == [0, 0] and process.poll() == 0 and set(mirrors) == {None} and not guides
    seen = f"`stop` exits {codes}, the node {process.poll()}, its mirrors {mirrors}; guides that use the id: {guides}"
    return held, f"expected the node alone to stop; saw {seen}"


run(case)
