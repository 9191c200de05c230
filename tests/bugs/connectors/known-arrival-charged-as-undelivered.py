"""A packet that the receiver has confirmed is recorded as `delivered 0` for good, once the operator charges it as told.

a - b, both made by 4724764 (TALLOW_OLD_BIN), and a is upgraded. b's connector delivers 50 and its answer is lost. The receiver's
total shows the 50. The payment waits for a charge, which pays the connector. With --control b is upgraded too.
"""

import time
from decimal import Decimal

from lost_answer import half_upgraded_line
from operators import need
from wire import Client, Receiver, pay, route, run, told


def case(net):
    a, b = half_upgraded_line(net)
    receiver = Receiver()
    connector = Client(b, "acme", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.acme", connector, a)
    order = {"key": "k", "amount": "50", "timeout_s": 5} | receiver.details("g.acme.bruno")
    need("the payment to end or to wait for its operator", lambda: pay(a, order, 1)["state"] != "pending", 60)
    charge = a.run("payment", "k", "--abandon", "--charge")
    time.sleep(3)
    payment = pay(a, order, 1)
    return (
        Decimal(payment["delivered"]) == receiver.received() == connector.balance() == 50,
        "the payment to show the 50 that the receiver confirmed",
        f"{told(payment)}; the receiver got {receiver.received()} and the connector {connector.balance()}; the charge exits with {charge.code}",
    )


run(case)
