"""A connector at a node of the last release is never reimbursed by a payer that has upgraded.

a - relay - b, all made by 4724764 (TALLOW_OLD_BIN). a is upgraded and pays 50 through b's connector, which delivers it, and the
answer is lost. Past a relay, only the operator's charge may send b the money in the form that it needs. With --control b is
upgraded too.
"""

import time

from lost_answer import half_upgraded_line
from operators import need
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    a, b = half_upgraded_line(net, 3)
    receiver = Receiver()
    connector = Client(b, "acme", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.acme", connector, a)
    order = {"key": "k", "amount": "50"} | receiver.details("g.acme.bruno")
    payment = pay(a, order, 30)
    if not CONTROL:
        need("the payment to wait for its operator", lambda: "upgrade" in told(pay(a, order, 1)), 60)
        a.run("payment", "k", "--abandon", "--charge")
    time.sleep(2)
    seen = f"{told(payment)}; the receiver got {receiver.received()}, and the connector {connector.balance()}"
    is_paid = connector.balance() == receiver.received() > 0 and a.balance() == 9949
    return is_paid, "the connector to be paid what it delivered, and the payer charged once", seen


run(case)
