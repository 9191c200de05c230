"""A maker that restarts while its hub is down refuses every swap, though its lanes have credit.

It has 130,000 KES of its own, and a customer has 50,000 there. The control kills the hub, and does not restart the maker.
"""

import time

from frame import run
from operators import Feed, link, need


def case(net, control):
    hub = net.hub("york", "USD:2", "KES:2")
    sender, maker = net.node("sender", hub, "5000 USD"), net.node("maker", hub, "50000 KES", "1000 USD")
    receiver = net.node("receiver", hub, "50000 KES")
    hub.must("ledger", "deposit", maker.invite, "130000", "KES")
    Feed(maker, '{"KES": "0.00775"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "KES@york"], "depth": "1000", "loss_budget": "1000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "5000", "KES": "500000"}})
    link(sender, maker, "200 USD@york")
    link(maker, receiver, "26000 KES@york")
    need("a first swap", lambda: sender.pay(receiver.address, "1", minimum="1").complete)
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
