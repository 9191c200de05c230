"""A packet that the last release gave to a connector is never paid, if it expires while the node is down for its upgrade.

b runs 4724764 (TALLOW_OLD_BIN). Its connector delivers 50 and answers 202. b is killed, and started with the new binary
17 s later. With --control b runs the new binary from the start.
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
    receiver, held = Receiver(), []

    def carry(prepare):
        answer = receiver.answer(prepare)
        return (held.append((prepare, answer)) or 202) if prepare.amount else answer

    connector = Client(b, "acme", carry)
    route("g.acme", connector, a)
    order = {"key": "k", "amount": "50"} | receiver.details("g.acme.bruno")
    pay(a, order, 0)
    need("the packet", lambda: held)
    time.sleep(0.2)
    b.stop()
    time.sleep(17)
    b.start()
    status = connector.post_back(*held[0])
    payment = pay(a, order, 40)
    time.sleep(1)
    seen = (
        f"the Fulfill got {status}; {told(payment)}; the receiver got {receiver.received()}, and the connector "
        f"{connector.balance()}; listed: {b.api('GET', '/v1/unpaid-packets')[1].get('packets')}"
    )
    return connector.balance() == receiver.received() > 0, "the connector to be paid what it delivered", seen


run(case)
