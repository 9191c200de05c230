"""A relay behind a maker outwaits the maker after a `Delayed`, so a slow receiver's loss lands on the maker's lane to the relay.

The line is sender, maker, relay, slow. --control makes the commit take 5 s, which is within the maker's 6.5 s.
--past-bound makes five payments, which cost more than the slow receiver's bound. That takes 5 minutes.
"""

import sys
import time
from decimal import Decimal
from threading import Timer

from frame import run
from operators import Network, link, need
from surging import SlowDisk, losses


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("10000 USD", "1000 EUR", '{"USD": "1", "EUR": "1"}')
    sender, maker, relay = way.sender, way.maker, way.receiver
    disk = SlowDisk(net, "slow", net.hubs[0], "10000 EUR")
    link(relay, disk.node, "200 EUR")
    need("a payment", lambda: sender.pay(disk.node.address, "1").complete, 60)
    for turn in range(5 if "--past-bound" in sys.argv else 1):
        time.sleep(48 * bool(turn))  # A lingering bundle shrinks its source's share for a while.
        disk.delay(5000 if control else 7500)
        clear = Timer(1, disk.delay, [0])
        clear.start()
        outcome = sender.pay(disk.node.address, "70", 12)
        clear.join()
        time.sleep(1)
        print(outcome, losses([sender, maker, relay]), flush=True)
    lane = relay.lane(disk.node)
    blamed = Decimal(maker.lane(relay)["loss"])
    return not blamed, (
        f"expected no loss between the maker and its prompt relay; saw {blamed:f} EUR there, "
        f"and {lane['loss']} on the relay's lane to the slow receiver, whose bound is {lane['bound']}"
    )


run(case)
