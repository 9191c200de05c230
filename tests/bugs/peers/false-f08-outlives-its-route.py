"""A neighbour's false F08s make a payment of 20 fail for good as "too large", while the honest relay is only restarting.

Each one halves the payment's packets, on every route and with no floor, until a whole payment would need more than 256.
With --control the neighbour rejects with T04, and the payment waits for the honest relay.
"""

import threading
import time

from gossip import Table, announcement, answer
from neighbour import USD, Member, lane, limits
from operators import need
from rawlink import blob, raw
from wire import CONTROL, run


def case(net):
    payer, relay, payee = net.line(3)
    odd = Member(net.main_hub, money="1")
    for node in (payer, payee):
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000)})
    peer = odd.link(payer)
    reject = b"\0T04\0\0\0" if CONTROL else b"\0F08\0\0" + blob((2).to_bytes(8) + (1).to_bytes(8))
    answer(peer, lambda bundle: peer.send(b"\4" + bundle.id + reject))
    (table := Table(peer)).add(announcement(odd.secret, [(USD, raw(node.key)) for node in (payer, payee)]))
    need("the neighbour's lane", lambda: table.is_read() and lane(payer, "odd")["sendable"])
    time.sleep(5)
    relay.stop(15)
    (restart := threading.Timer(6, relay.start)).start()
    paid = payer.pay(payee.address, "20", 30)
    restart.join()
    return paid.complete, "a payment with a timeout of 30 s is complete once the relay is back after 6 s", str(paid)


run(case)
