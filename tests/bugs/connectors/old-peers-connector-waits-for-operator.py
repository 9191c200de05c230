"""A connector at a direct peer of the last release is not reimbursed until the upgraded payer's operator acts.

a - b, both made by 4724764 (TALLOW_OLD_BIN). a is upgraded and pays 50 through b's connector, which delivers it, and the
answer is lost. With --control b is upgraded too.
"""

import time

from lost_answer import half_upgraded_line
from wire import Client, Receiver, pay, route, run, told


def case(net):
    a, b = half_upgraded_line(net)
    receiver = Receiver()
    connector = Client(b, "acme", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.acme", connector, a)
    payment = pay(a, {"key": "k", "amount": "50"} | receiver.details("g.acme.bruno"), 30)
    time.sleep(2)
    seen = f"{told(payment)}; the receiver got {receiver.received()}, and the connector {connector.balance()}"
    return connector.balance() == receiver.received() > 0, "the connector to be paid what it delivered", seen


run(case)
