"""With a sender of the previous release, the second relay outwaits the first, so a slow receiver's loss lands on the lane between them.

--control has a sender of this release.
"""

import time
from threading import Timer

from frame import run
from operators import Network, link, need
from programs import PREVIOUS_RELEASE
from surging import SlowDisk, losses


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub, own = net.hub("york", "USD:2"), net.binary
    net.binary = own if control else PREVIOUS_RELEASE
    a = net.node("a", hub, "10000 USD")
    net.binary = own
    b, c = (net.node(name, hub, "10000 USD") for name in "bc")
    disk = SlowDisk(net, "slow", hub, "10000 USD")
    link(a, b, "1000 USD")
    link(b, c, "1000 USD")
    link(c, disk.node, "200 USD")
    need("a payment", lambda: a.pay(disk.node.address, "1").complete, 60)
    time.sleep(4)
    disk.delay(7500)
    Timer(1, disk.delay, [0]).start()
    print(a.pay(disk.node.address, "70", 15))
    time.sleep(3)
    lost = {lane: f"{loss:f}" for lane, loss in losses([a, b, c]).items()}
    return not lost or "c-slow" in lost, f"expected no loss, or one charged to the slow receiver's lane; saw {lost}"


run(case)
