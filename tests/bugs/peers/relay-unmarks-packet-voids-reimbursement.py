"""A relay changes one byte of a packet, so that its connector can never be reimbursed, though the customer is charged for that.

The connector delivers the packet, and its answer is lost (a 502). The relay has changed its mark from `Once` to `Repeatable`, and
passes all else on as it is. The last node then refuses the reimbursement for good. With --control it changes nothing.
"""

import time

from neighbour import on_prepare, take_over
from reimbursement import verdict
from wire import CONTROL, Client, Receiver, pay, route, run


def case(net):
    payer, relay, last = net.line(3, hold="1000 USD")
    receiver = Receiver()
    connector = Client(last, "connector", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.bank", connector, payer)
    _, up, down = take_over(net, relay, payer, last)

    def carry(bundle):
        if bundle.handover == b"\1" and not CONTROL:
            bundle.handover = b"\0"
        down.send(bundle.onward(down))
        up.send(down.answers.get(timeout=10))

    on_prepare(up, carry)
    time.sleep(1)
    payment = pay(payer, {"key": "k", "amount": "40"} | receiver.details("g.bank.bruno"), 30)
    return verdict(payment, receiver, connector, (payer, relay, last))


run(case)
