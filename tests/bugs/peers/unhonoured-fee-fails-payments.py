"""A neighbour makes payments on the default slippage fail, at no cost to itself, by announcing no fee and carrying nothing.

The only honest relay charges 1.5%, which the default slippage allows. The neighbour's route sets each payment's minimum and the
"lowest fee seen", though it has never delivered. With --control it announces 1%, and rejects all the same.
"""

import time

from gossip import Table, announcement, answer
from neighbour import USD, Member, lane, limits
from operators import Network, link, need
from rawlink import raw
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    net.main_hub = hub = net.hub("york", "USD:2")
    payer, relay, payee = (net.node(name, hub, "10000 USD") for name in "abc")
    relay.put("/v1/fee", {"fee_ppm": 15000})
    link(payer, relay, "1000 USD")
    link(relay, payee, "1000 USD")
    need("the honest route", lambda: payer.pay(payee.address, "10").complete)
    odd = Member(hub, money="1")
    for node in (payer, payee):
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000)})
    peer = odd.link(payer)
    answer(peer, lambda bundle: peer.send(b"\4" + bundle.id + b"\0T04\0\0\0"))
    lanes = [(USD, raw(node.key)) for node in (payer, payee)]
    (table := Table(peer)).add(announcement(odd.secret, lanes, fee=10_000 * CONTROL))
    need("the neighbour's lane", lambda: table.is_read() and lane(payer, "odd")["sendable"])
    time.sleep(5)
    paid = [payer.pay(payee.address, "10", 3) for _ in range(10)]
    complete = sum(it.complete for it in paid)
    return (
        complete >= 8,
        "payments go by the honest relay, as before",
        f"{complete} of 10 are complete; the last: {paid[-1]}",
    )


run(case)
