"""A maker may be long 1,000 EUR. A real purchase of 800 awaits delivery from before the upgrade. After it comes a real sale of 800
at another price. The bank delivers both in full, so the position must read as the swaps and deals add up. In the control there is no upgrade.
"""

from frame import run
from hedging import Desk
from operators import Network, need
from releases import on_released, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        desk = Desk(net)
        desk.swap(-800)
        desk.hedge("buy", 800)
    if not control:
        upgrade(desk.maker)
        need("the deal", lambda: desk.maker.ready() and desk.way.quote("1") and desk.read("undelivered") == 800, 60)
    desk.swap(800)
    desk.maker.must("maker", "hedge", "sell", "800", "EUR", "--at", "1.001", "--key", "sale")
    desk.deliver(800)
    desk.swap(500)
    desk.deliver(-800)
    reads = desk.position()
    takes = desk.takes(900)
    return (
        not takes,
        f"it is truly long about 500, and read {reads}; expected it to refuse 900 more, and it {'bought' if takes else 'refused'} them",
    )


run(case)
