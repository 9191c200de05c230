"""A packet that the receiver has confirmed is recorded as `delivered 0` for good, once the operator charges it as told.

a - b, both made by 4724764 (TALLOW_OLD_BIN), and a is upgraded. b's connector delivers 50 and its answer is lost. The receiver's
total shows the 50. The payment waits for a charge, which pays the connector. With --control b is upgraded too.
"""

import os
import time
from decimal import Decimal
from pathlib import Path

from operators import SetupError, need
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    if "TALLOW_OLD_BIN" not in os.environ:
        raise SetupError("TALLOW_OLD_BIN is not set")
    new, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"])
    a, b = net.line(2)
    net.binary = new
    for node in (a, b) if CONTROL else (a,):
        node.restart()
    need("a payment", lambda: a.pay(b.address, "1").complete)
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
