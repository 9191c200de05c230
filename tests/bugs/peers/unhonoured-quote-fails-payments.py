"""A neighbour makes payments on the default slippage fail, at no cost to itself, though the payer's trusted maker could carry them all.

It quotes 1.8% better than the market, which is within the band, and rejects every bundle. The payment's minimum stays where that quote put it,
so the honest route is then "under the minimum". With --control it quotes the market's price, and still rejects every bundle.
"""

import time
from collections import Counter
from decimal import Decimal

from gossip import Table, announcement, answer, snapshot
from neighbour import USD, Member, lane, limits
from operators import need
from rawlink import raw
from wire import CONTROL, run

EUR = "EUR@york"


def case(net):
    corridor = net.corridor("1000 USD", "1000 EUR", '{"USD": "1", "EUR": "1"}')
    payer, payee = corridor.sender, corridor.receiver
    odd = Member(net.hubs[0], money="1")
    ends = [(payer, USD), (payee, EUR)]
    for node, method in ends:
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": {method: limits(1000)[USD]}})
    peer, price = odd.link(payer), 1 if CONTROL else 1 / Decimal("1.018")
    answer(
        peer,
        lambda bundle: peer.send(b"\4" + bundle.id + b"\0T04\0\0\0"),
        lambda _: snapshot(odd.secret, {USD: 1, EUR: price}),
    )
    (table := Table(peer)).add(
        announcement(odd.secret, [(method, raw(node.key)) for node, method in ends], converts=(USD, EUR))
    )
    need("the neighbour's lane", lambda: table.is_read() and lane(payer, "odd")["sendable"])
    time.sleep(5)
    paid = []
    for _ in range(6):
        paid.append(corridor.pay("20", 5))
        time.sleep(5)
    return (
        all(it.complete for it in paid),
        "six payments of 20 are complete, by the honest maker",
        f"{dict(Counter(it.state for it in paid))}: {next((it for it in paid if not it.complete), paid[-1])}",
    )


run(case)
