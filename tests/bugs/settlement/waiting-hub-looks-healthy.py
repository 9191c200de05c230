"""A hub that restarted with its mirrors takes no orders while it waits for a node, and its status must say so.

With --control only the hub restarts, so it waits for nobody.
"""

from operators import Network, within
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    a.stop()
    hub.stop()
    if not CONTROL:
        hub.stop_mirrors()
    hub.start()
    status = hub.must("status").out
    a.start()
    is_right = ("waits for" in status) != CONTROL and within(10, lambda: "waits for" not in hub.must("status").out)
    return is_right, "the status to say what the hub waits for, and only while it does", repr(status)


run(case)
