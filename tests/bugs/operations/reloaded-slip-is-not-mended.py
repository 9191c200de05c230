"""A wrong operator key that was reloaded is no longer mended by putting the right one back, restarting and reloading.

With --control the config is mended and reloaded without the restart. With --command both the slip and its mending are commands.
"""

import re
import signal
import sys
import time

from frame import run
from operators import Network, within

BY_COMMAND = "--command" in sys.argv


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    right = re.search(r'operator = "(\w+)"', hub.config.read_text())[1]
    slip = net.must("keygen", net.folder / "other.key").out.split()[-1]
    if BY_COMMAND:
        hub.must("ledger", "operator", slip)
    else:
        hub.edit_config(right, slip)
    hub.process.send_signal(signal.SIGHUP)
    time.sleep(1)
    hub.edit_config(slip, right)
    if not control:
        hub.stop()
        hub.process = net.spawn("hub", hub.config, hub.log, {})
        time.sleep(3)
    hub.process.send_signal(signal.SIGHUP)
    if BY_COMMAND:
        hub.must("ledger", "operator", right, "--reinstate")
    held = within(5, lambda: hub.run("ledger", "deposit", a.invite, "1", "USD").code == 0)
    return held, f"expected the operator's key to work after the reload: {held}"


run(case)
