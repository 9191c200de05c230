"""A maker may be short 1,000 EUR, and is short 800. Tom records a deal for 800, which waits for Ann. The bank delivers, and she approves.

The position must then be flat with nothing awaited, and a sale of 1,500 refused. In the control she approves before the delivery.
With --restart the maker restarts before she approves. With --larger it is short only 500, so it must end long 300.
With --twins two such deals wait, and the other is approved too, and delivered last.
With --paid the dollars leave while it waits too, and then it sells 100 more. Its dollars must mirror its euros.
With --restore there is no policy: a restore loses the hedge, the bank delivers while the node is down, and the hedge is repeated.
"""

import sys

from frame import run
from hedging import Desk
from operators import Network, need
from restores import back_up_once, restore_site
from staffed import staff

HEDGE = ("maker", "hedge", "buy", "800", "EUR", "--at", "1", "--key")


def deliver(desk: Desk) -> None:
    seen = lambda: (desk.position(), desk.read("undelivered"))
    before = seen()
    desk.hub.must("ledger", "deposit", desk.maker.invite, "800", "EUR")
    need("the delivery", lambda: seen() != before, 60)


def repeat(desk: Desk, control: bool) -> None:
    maker = desk.maker
    back_up_once(maker)
    maker.must(*HEDGE, "deal-17")
    maker.stop()
    if not control:
        desk.hub.must("ledger", "deposit", maker.invite, "800", "EUR")
    restore_site(maker)
    maker.add_config('[feed]\nsource = "prices.json"\nevery_ms = 200')
    maker.must("token", "reset")
    maker.restart()
    need("a price", lambda: desk.way.quote("1"), 60)
    need("the hub's statement", lambda: control or abs(desk.position()) < 5, 60)
    maker.must(*HEDGE, "deal-17")
    maker.must("restore", "--finish")


def approve(desk: Desk, control: bool, deals: int) -> None:
    tom, ann = staff(desk.maker)
    approvals = [tom.ask(*HEDGE, f"deal-{17 + number}") for number in range(deals)]
    if not control:
        deliver(desk)
    if "--paid" in sys.argv:
        ann.expect(0, "approve", tom.ask("withdraw", "800", "USD"))
        need("the withdrawal", lambda: abs(desk.position("USD")) < 5, 60)
        desk.swap(-100)
    if "--restart" in sys.argv:
        desk.maker.restart()
        need("a price", lambda: desk.way.quote("1"), 60)
    for approval in reversed(approvals):
        ann.expect(0, "approve", approval)


def case(net: Network, control: bool) -> tuple[bool, str]:
    short, deals = 500 if "--larger" in sys.argv else 800, 2 if "--twins" in sys.argv else 1
    desk = Desk(net)
    desk.swap(-short)
    if "--restore" in sys.argv:
        repeat(desk, control)
    else:
        approve(desk, control, deals)
    for _ in range(deals if control else deals - 1):
        deliver(desk)
    expected = 800 * deals - short - (100 if "--paid" in sys.argv else 0)
    position, dollars, undelivered = desk.position(), desk.position("USD"), desk.read("undelivered")
    has_sold = desk.takes(-1500 - expected)
    return max(abs(position - expected), abs(dollars + expected)) < 5 and undelivered == 0 and not has_sold, (
        f"expected a position of {expected} EUR, and a sale of {1500 + expected} to be refused; it read {position}, "
        f"and {dollars} USD, with {undelivered} undelivered, and the sale was {'made' if has_sold else 'refused'}"
    )


run(case)
