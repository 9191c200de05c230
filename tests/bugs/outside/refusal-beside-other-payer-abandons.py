"""A connector refuses a packet with T04, and another payer brings one cent on the same details meanwhile.

A cent cannot be the packet of 20, but the payment is abandoned with 20 in doubt. With --control nobody else pays.
"""

from operators import need
from wire import CONTROL, UNIT, Client, Receiver, pay, reject, route, run, told


def case(net):
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    receiver, refused = Receiver(), []

    def carry(prepare):
        if not prepare.amount or refused:
            return receiver.answer(prepare)
        refused.append(prepare)
        receiver.totals[prepare.to] += 0 if CONTROL else UNIT // 100
        return reject("T04")

    route("g.acme", Client(b, "acme", carry), a)
    order = {"key": "k", "amount": "20", "timeout_s": 20} | receiver.details("g.acme.bruno") | {"sole_payer": False}
    payment = pay(a, order, 40)
    return payment["state"] == "complete", "complete", f"{told(payment)}, in doubt {payment['in_doubt']}"


run(case)
