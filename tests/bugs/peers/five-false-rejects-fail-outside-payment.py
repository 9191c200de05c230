"""A neighbour makes every payment to an outside receiver fail at once with F02, while an honest relay that meets the minimum is up.

The honest relay charges 2%. The neighbour announces forty free routes through nodes of its own invention, and answers F02 on each.
The payment gives up after five final Rejects, all from behind one peer. With --control it answers T04.
"""

import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gossip import Table, announcement, answer
from neighbour import USD, Member, lane, limits
from operators import need
from rawlink import public, raw
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    payer, relay, last = net.line(3)
    relay.put("/v1/fee", {"fee_ppm": 20000})
    receiver = Receiver()
    route("g.bank", Client(last, "connector", receiver.answer), payer)
    odd, ghost = Member(net.main_hub, money="1"), Member(net.main_hub, money="1")
    payer.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000)})
    last.put("/v1/peers/ghost", {"key": ghost.key, "lanes": limits(1000)})
    near, far = odd.link(payer), ghost.link(last)

    def on_bundle(bundle):
        if bundle.value:
            return near.send(b"\4" + bundle.id + (b"\2T04" if CONTROL else b"\2F02") + b"\0\0\0")
        far.send(bundle.onward(far))
        near.send(far.answers.get(timeout=10))

    answer(near, on_bundle)
    invented = [Ed25519PrivateKey.generate() for _ in range(40)]
    lanes = [(USD, public(it)) for it in invented]
    (table := Table(near)).add(
        announcement(odd.secret, [(USD, raw(payer.key)), *lanes]),
        announcement(ghost.secret, [(USD, raw(last.key)), *lanes]),
        *(announcement(it, [(USD, raw(odd.key)), (USD, raw(ghost.key))]) for it in invented),
    )
    need("the neighbour's lane", lambda: table.is_read() and lane(payer, "odd")["sendable"])
    time.sleep(5)
    order = {"amount": "10", "minimum": "9.7", "timeout_s": 20}
    paid = [pay(payer, order | {"key": f"k{n}"} | receiver.details(f"g.bank.b{n}"), 25) for n in range(6)]
    complete = sum(it["state"] == "complete" for it in paid)
    return complete == 6, "all go by the honest relay", f"{complete} of 6 are complete; the last: {told(paid[-1])}"


run(case)
