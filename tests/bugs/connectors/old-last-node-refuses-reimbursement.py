"""A connector at a node of the last release is never reimbursed by a payer that has upgraded.

a - relay - b, all made by 4724764 (TALLOW_OLD_BIN). a is upgraded and pays 50 through b's connector, which delivers it, and the
answer is lost. Past a relay, only the operator's charge may send b the money in the form that it needs. With --control b is
upgraded too.
"""

import os
import time
from pathlib import Path

from operators import SetupError, need
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    if "TALLOW_OLD_BIN" not in os.environ:
        raise SetupError("TALLOW_OLD_BIN is not set")
    new, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"])
    a, _, b = net.line(3)
    net.binary = new
    for node in (a, b) if CONTROL else (a,):
        node.restart()
    need("a payment", lambda: a.pay(b.address, "1").complete)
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
