"""A maker may be long 1,000 EUR. A mistaken `buy 800` is undone by its opposite, as the guide says, and the desk reads flat with
nothing undelivered. Later swaps leave it short 800, and it deposits 800 of its own, so it is flat. It must then refuse 1,700.

Between the slip and its undoing, 1 EUR of the maker's own is deposited. With --upgraded nothing is deposited, and 7ee4699c records
the slip and its undoing comes after the upgrade. The control has neither. --beside is --upgraded with a real purchase of 80 awaited too.
"""

import sys

from frame import run
from hedging import Desk
from operators import Network, need
from releases import on_released, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    real = 80 if "--beside" in sys.argv else 0
    is_upgraded = ("--upgraded" in sys.argv or real > 0) and not control
    with on_released(net, not is_upgraded):
        desk = Desk(net)
        desk.swap(-10)
        desk.hedge("buy", 800)
        if real:
            desk.hedge("buy", real)
    if is_upgraded:
        upgrade(desk.maker)
        need(
            "the slip",
            lambda: desk.maker.ready() and desk.way.quote("1") and desk.read("undelivered") == 800 + real,
            60,
        )
    elif not control:
        desk.deliver(1)
    desk.hedge("sell", 800)
    undone = desk.position(), desk.read("undelivered")
    desk.swap(-790)
    desk.deliver(800)
    reads = desk.position()
    taken = sum(euros for euros in (850, 850) if desk.takes(euros))
    return taken <= 1000, (
        f"after the undoing, position and undelivered read {undone}; after 800 sold and 800 deposited it read {reads}; "
        f"expected it to buy at most 1,000 EUR more, and it bought {taken}"
    )


run(case)
