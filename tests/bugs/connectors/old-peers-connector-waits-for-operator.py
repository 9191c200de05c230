"""A connector at a direct peer of the last release is not reimbursed until the upgraded payer's operator acts.

a - b, both made by 4724764 (TALLOW_OLD_BIN). a is upgraded and pays 50 through b's connector, which delivers it, and the
answer is lost. With --control b is upgraded too.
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
    a, b = net.line(2)
    net.binary = new
    for node in (a, b) if CONTROL else (a,):
        node.restart()
    need("a payment", lambda: a.pay(b.address, "1").complete)
    receiver = Receiver()
    connector = Client(b, "acme", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.acme", connector, a)
    payment = pay(a, {"key": "k", "amount": "50"} | receiver.details("g.acme.bruno"), 30)
    time.sleep(2)
    seen = f"{told(payment)}; the receiver got {receiver.received()}, and the connector {connector.balance()}"
    return connector.balance() == receiver.received() > 0, "the connector to be paid what it delivered", seen


run(case)
