"""A neighbour stops all of a node's ILP clients from reaching another node, for good and for nothing, by answering F02.

It announces the cheapest route, and the honest relay is up all the while. No final Reject of a client's packet is reported to the routes,
so each next packet takes the same way. With --control it answers T04, and the packets go round it.
"""

import time
from collections import Counter

from gossip import Table, announcement, answer
from neighbour import USD, Member, lane, limits
from operators import Network, need
from rawlink import raw
from wire import CONTROL, Client, fulfill, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    payer, _, last = net.line(3)
    sender = Client(payer, "sender", balance="1000")
    shop = Client(last, "shop", lambda prepare: fulfill(prepare.data))
    need("the honest route", lambda: sender.send(plain(shop.address, "1")) == "Fulfill")
    odd = Member(net.main_hub, money="1")
    for node in (payer, last):
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000)})
    peer = odd.link(payer)
    answer(peer, lambda bundle: peer.send(b"\4" + bundle.id + (b"\0T04\0\0\0" if CONTROL else b"\0F02\0\0\0")))
    (table := Table(peer)).add(announcement(odd.secret, [(USD, raw(node.key)) for node in (payer, last)]))
    need("the neighbour's lane", lambda: table.is_read() and lane(payer, "odd")["sendable"])
    time.sleep(5)
    answers = Counter()
    for _ in range(200):
        answers[sender.send(plain(shop.address, "1"))] += 1
        time.sleep(0.1)
    return (
        answers["Fulfill"] >= 100,
        "most of 200 packets, over 20 s, go by the honest relay",
        f"{dict(answers)}; a payment between the same nodes: {payer.pay(last.address, '1')}",
    )


run(case)
