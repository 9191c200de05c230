"""After `backup off`, the backup may begin again in the store that it had, with no problem shown.

A standby that missed the command takes over. With --set the primary names the store again, and with --stopped it does so
while all is stopped. The control leaves out `backup off`.
"""

import sys
import time

from frame import run
from operators import Network, need
from pairs import Pair


def case(net: Network, control: bool) -> tuple[bool, str]:
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")
    node.must("backup", "set", net.folder / "old")
    pair = Pair(node)
    first = pair.primary()
    name_it = ("backup", "set", net.folder / "old", "--config", pair.configs[first])
    if not control:
        net.must("backup", "off", "--config", pair.configs[first])
    if "--set" in sys.argv:
        net.must(*name_it)
    if "--stopped" in sys.argv:
        pair.stop(1 - first)
        pair.stop(first)
        net.must(*name_it)
        pair.start(first)
        need("the primary", lambda: pair.primary() == first, 60)
        pair.start(1 - first)
    else:
        pair.stop(first)
        time.sleep(3)
        pair.start(first)
    pair.await_standby()
    need("a stored point", lambda: pair.journal()["backup"]["stored_at"], 30)
    problems = [it for it in node.must("status", "--json").json()["problems"] if "backup" in it]
    frozen = node.run("account", "freeze", "main")
    return (problems, frozen.code) == ([], 0), f"expected no problem and exit 0; saw {problems} and {frozen.last_line}"


run(case)
