"""A node turns to its hub's former machine, and stays there while the real hub serves.

The hub is moved by copying its folder, and the node is told with `tallow join`. Its config keeps the first address. Later the
old machine comes up again with its old copy, and the node restarts while the real hub is down for 2 s.
With --control the old machine stays off.
"""

import re
import shutil
import signal
import time

from frame import run
from operators import Network, need, within
from restores import has_hub


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    hub.stop(signal.SIGTERM)
    # The old copy has no mirrors, so that it cannot touch the real hub's.
    old = net.folder / "old-machine"
    shutil.copytree(hub.folder, old)
    config = old / "tallow.toml"
    text = re.sub(r"(?ms)^mirrors = \[.*?^\]", "mirrors = []", config.read_text())
    config.write_text(re.sub(r"(?m)^\[monitor\]\n(\w.*\n)*", "", text))
    hub.edit_config(f':{hub.port}"', f':{hub.port + 6}"')
    hub.start()
    a.must("join", hub.must("invite").out.split()[-1])
    hub.deposit(a, "5 USD")
    need("the hub", lambda: has_hub(a))
    if not control:
        net.spawn("hub", config, net.folder / "old.log", {})
        time.sleep(3)
    hub.stop(signal.SIGTERM)
    a.stop()
    a.process = net.spawn("node", a.config, a.log, {})
    time.sleep(2)
    hub.start()
    held = within(20, lambda: has_hub(a))
    return held, f"expected the node to have its hub again within 20 s: {held}"


run(case)
