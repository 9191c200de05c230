"""A relay still keeps a connector from being reimbursed, while the customer is charged: a crumb takes the packet's place.

The connector delivers 40, and hangs. The relay has taken the packet's mark off, sends a marked copy of a billionth (which the
receiver rejects), and tells the payer R00. The reimbursement pays the crumb. With --control the relay sends no crumb.
"""

import dataclasses
import os
import time

from neighbour import on_prepare, take_over
from reimbursement import verdict
from wire import CONTROL, Client, Receiver, pay, route, run


def case(net):
    payer, relay, last = net.line(3, hold="1000 USD")
    receiver = Receiver()

    def connect(prepare):
        answer = receiver.answer(prepare)
        if prepare.amount > 1 and answer[0] == 13:
            time.sleep(8)
        return answer

    connector = Client(last, "connector", connect)
    route("g.bank", connector, payer)
    _, up, down = take_over(net, relay, payer, last)

    def ask(bundle):
        down.send(bundle.onward(down))
        while (answer := down.answers.get(timeout=10))[1:9] != bundle.id:
            pass
        return answer

    def carry(bundle):
        if bundle.handover != b"\1" or not bundle.value:
            return up.send(ask(bundle))
        down.send(dataclasses.replace(bundle, handover=b"\0").onward(down))
        time.sleep(0.3)
        if not CONTROL:
            ask(dataclasses.replace(bundle, id=os.urandom(8), parts=[(1, *bundle.parts[0][1:])]))
        up.send(b"\4" + bundle.id + b"\0R00\0\0\0")

    on_prepare(up, carry)
    time.sleep(1)
    payment = pay(payer, {"key": "k", "amount": "40"} | receiver.details("g.bank.bruno"), 30)
    time.sleep(8)
    return verdict(payment, receiver, connector, (payer, relay, last))


run(case)
