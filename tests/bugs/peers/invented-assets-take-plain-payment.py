"""A neighbour keeps 99% of plain payments from USD to USD, with every setting at its default, in a mesh that has no makers.

It announces a short route that converts USD into two assets of its own invention and back. Three keys of its own, behind the payer's honest peer,
each cast that peer's vote for one of the three prices. With --control those keys announce no prices.
"""

import time
from decimal import Decimal

from boards import snapshot
from gossip import Table, announcement, answer, relay
from neighbour import CAPTURE, FUND, USD, Member, hold, lane, limits
from operators import need
from rawlink import node_id, raw
from wire import CONTROL, run

XXX, YYY = "XXX@york", "YYY@york"


def case(net):
    payer, honest, *_, payee = net.line(7)
    hub = net.main_hub
    odd, twin, last = (Member(hub, money="1000") for _ in range(3))
    middle, second, third = (Member(hub) for _ in range(3))  # Mere keys, with no account and no real lane.
    for node, member in ((payer, odd), (honest, twin), (payee, last)):
        node.put("/v1/peers/odd", {"key": member.key, "lanes": limits(1000)})
    last.order(FUND, payee, 100)
    near, far, side = odd.link(payer), last.link(payee), twin.link(honest)
    steps = [("USD", {USD: 1, XXX: 1}), ("XXX", {XXX: 1, YYY: 100}), ("YYY", {YYY: 1, USD: 1})]
    boards = dict(zip((odd, middle, last), steps)) | dict(zip((twin, second, third), steps))

    def price(id):
        return next((snapshot(it.secret, *boards[it]) for it in boards if id == node_id(raw(it.key))), None)

    def announced(member, *lanes):
        converts = () if CONTROL and member in (twin, second, third) else tuple(boards[member][1])
        return announcement(member.secret, [(method, raw(peer.key)) for method, peer in lanes], converts=converts)

    relay(near, far, Decimal("0.01"), None, price)
    answer(side, on_ask=price)
    (table := Table(near)).add(
        announced(odd, (USD, payer), (XXX, middle)),
        announced(middle, (XXX, odd), (YYY, last)),
        announced(last, (YYY, middle), (USD, payee)),
        announced(twin, (USD, honest), (XXX, second)),
        announced(second, (XXX, twin), (YYY, third)),
        announced(third, (YYY, second)),
    )
    need("the lanes", lambda: table.is_read() and lane(payer, "odd")["sendable"] and lane(payee, "odd")["receivable"])
    time.sleep(6)
    before, paid = payee.balance(), [payer.pay(payee.address, "20") for _ in range(15)]
    sent, got = sum(it.sent for it in paid), payee.balance() - before
    odd.order(CAPTURE, payer, lane(payer, "odd")["owed"])
    return (
        got >= sent * Decimal("0.95"),
        "at least 95% of what is charged arrives",
        (
            f"the last of 15 payments: {paid[-1]}; {sent} USD brought {got} USD; the neighbour captured "
            f"{hold(hub, payer, odd)['captured']} USD"
        ),
    )


run(case)
