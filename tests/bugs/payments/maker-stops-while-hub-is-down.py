"""A maker that restarts while its hub is down refuses every swap, though its lanes have credit.

It has 130,000 KES of its own, and a customer has 50,000 there. The control kills the hub, and does not restart the maker.
"""

import time

from frame import run
from shillings import corridor


def case(net, control):
    hub, sender, maker, receiver = corridor(net, customers=50_000, own=130_000)
    time.sleep(2)
    hub.stop()
    if not control:
        maker.restart()
    time.sleep(5)
    paid = sender.pay(receiver.address, "10", timeout_s=10, minimum="1200")
    return (
        paid.complete,
        f"expected complete, with {maker.lane(receiver)['sendable']} KES of credit on the lane; saw {paid}",
    )


run(case)
