"""A maker that is restored and settled by the guide forgets the swaps of the lost window, and passes its position limit.

In the control the backup has the first swap.
"""

from decimal import Decimal

from frame import run
from operators import Network, need
from restores import back_up_once, has_hub, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("5000 USD", "5000 EUR", '{"EUR": "1"}', position_limits={"USD": "50000", "EUR": "1000"})
    sender, maker, receiver = way.sender, way.maker, way.receiver
    before = receiver.balance()
    back_up_once(maker)
    need("the first swap", lambda: way.pay("900").complete, 0)
    if control:
        back_up_once(maker)
    restore_site(maker)
    maker.add_config(f'[feed]\nsource = "{way.feed.file.name}"\nevery_ms = 200')
    maker.must("reload")
    need("the hub", lambda: has_hub(maker))
    if not control:
        need("the loss to show", lambda: Decimal(maker.lane(receiver)["loss"]) > 890)
        maker.must("peer", "write-off", "receiver", maker.lane(receiver)["loss"], "EUR", "--key", "restore-1")
    maker.must("peer", "claim", "sender", sender.lane(maker)["counters"]["owed"], "USD", "--key", "restore-1")
    maker.must("restore", "--finish")
    need("a quote", lambda: way.quote("10"))
    second = way.pay("900")
    sold = receiver.balance() - before
    return sold <= 1000, f"expected at most the limit of 1,000 EUR to be sold; saw {sold}. The second swap: {second}"


run(case)
