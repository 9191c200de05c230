"""A maker may be long 1,000 EUR. It hedges a short position of 800, and later a long one of 700, and both deals settle afterwards.

Meanwhile swaps have made it long 900. Delivering the two deals must leave that, so it must refuse a further 600.
In the control the first deal is delivered before the second is made. With --restart the maker restarts before the deliveries.
With --alike both deals are of 800. With --upgraded the first is recorded by 7ee4699c.
"""

import sys

from frame import run
from hedging import Desk
from operators import Network, need
from releases import on_released, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    is_upgraded, sold = "--upgraded" in sys.argv, 800 if "--alike" in sys.argv else 700
    with on_released(net, not is_upgraded):
        desk = Desk(net)
        desk.swap(-800)
        desk.hedge("buy", 800)
    if is_upgraded:
        upgrade(desk.maker)
        need("the purchase", lambda: desk.maker.ready() and desk.way.quote("1") and desk.read("undelivered") == 800, 60)
    if control:
        desk.deliver(800)
    desk.swap(sold)
    desk.hedge("sell", sold)
    desk.swap(900)
    before = desk.position()
    if "--restart" in sys.argv:
        desk.maker.restart()
        need("a price", lambda: desk.way.quote("1"), 60)
    if not control:
        desk.deliver(800)
    desk.deliver(-sold)
    after, took_more = desk.position(), desk.takes(600)
    return after == before and not took_more, (
        f"expected the position to stay {before} EUR, and 600 more to be refused; it read {after} after the deliveries, "
        f"and the swap was {'made' if took_more else 'refused'}"
    )


run(case)
