"""A maker buys 800 EUR and sells 700, and its bank delivers only the difference. Later it is short 500, and deposits 500 of its own.

That must work the position off. With --late the purchase is a slip, which is undone after eight more hedges.
In the control both deals are delivered in full, or the slip is undone after seven.
"""

import sys

from frame import run
from hedging import Desk
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    desk = Desk(net)
    desk.hedge("buy", 800)
    if "--late" in sys.argv:
        more = 7 if control else 8
        for _ in range(more):
            desk.hedge("buy", 10)
        desk.hedge("sell", 800)
        deliveries = [10 * more]
    else:
        desk.hedge("sell", 700)
        deliveries = [800, -700] if control else [100]
    for euros in deliveries:
        desk.deliver(euros)
    desk.swap(-500 - desk.position())
    desk.deliver(500)
    position, undelivered = desk.position(), desk.read("undelivered")
    return abs(position) < 5, f"expected a flat position; it is {position} EUR, with {undelivered} undelivered"


run(case)
