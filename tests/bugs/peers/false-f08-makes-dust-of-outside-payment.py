"""One false F08 from a neighbour cuts a payment to an outside receiver into specks, on every route, so it ends `partial`.

The payer has an honest relay with a fee of 0.1%, and a neighbour with none. The neighbour answers the first packet with money
by an F08 that names 0.00001, and all else by T04. With --control it says T04 to that packet too.
"""

import time

from gossip import Table, announcement, answer
from neighbour import USD, Member, lane, limits
from operators import need
from rawlink import blob, raw
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    payer, relay, last = net.line(3)
    relay.put("/v1/fee", {"fee_ppm": 1000})
    receiver = Receiver()
    route("g.bank", Client(last, "connector", receiver.answer), payer)
    odd = Member(net.main_hub, money="1")
    for node in (payer, last):
        node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000)})
    near, far, lies = odd.link(payer), odd.link(last), []

    def on_bundle(bundle):
        if not bundle.value:
            far.send(bundle.onward(far))
            return near.send(far.answers.get(timeout=10))
        if lies or CONTROL:
            return near.send(b"\4" + bundle.id + b"\0T04\0\0\0")
        lies.append(bundle)
        near.send(b"\4" + bundle.id + b"\0F08\0\0" + blob(bundle.value.to_bytes(8) + (10_000).to_bytes(8)))

    answer(near, on_bundle)
    (table := Table(near)).add(announcement(odd.secret, [(USD, raw(node.key)) for node in (payer, last)]))
    need("the neighbour's lane", lambda: table.is_read() and lane(payer, "odd")["sendable"])
    time.sleep(5)
    paid = pay(payer, {"key": "k", "amount": "50", "timeout_s": 15} | receiver.details("g.bank.bruno"), 40)
    return (
        paid["state"] == "complete",
        "a payment of 50 is complete by way of the honest relay",
        f"{told(paid)}, in {len(receiver.taken)} packets, after {len(lies)} false F08",
    )


run(case)
