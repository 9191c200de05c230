"""A node that does as its log says in order to give up its mirrors does not start again.

With --control the mirrors stay in the config.
"""

import re
import signal
import time

from frame import run
from operators import Network, need, within


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    if not control:
        a.config.write_text(re.sub(r"(?ms)^mirrors = \[.*?^\]", "mirrors = []", a.config.read_text()))
    a.process.send_signal(signal.SIGHUP)
    need("the reload", lambda: control or "the mirrors stay as they were" in a.log.read_text())
    time.sleep(2)
    a.stop(signal.SIGTERM)
    if "tallow restore" in a.log.read_text():
        a.accept_loss()
    a.process = net.spawn("node", a.config, a.log, {})
    held = within(20, lambda: a.balance() == 100)
    said = [line[28:] for line in a.log.read_text().splitlines() if " INFO " not in line][:2]
    return held, f"expected the node to serve; it does: {held}. Its log: {said}"


run(case)
