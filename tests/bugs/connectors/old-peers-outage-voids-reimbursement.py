"""A direct peer of the last release is away for 20 s just as a reimbursement leaves. Its connector is then never paid.

a (new) - b (TALLOW_OLD_BIN). b's connector delivers 50 and answers 502. b is stopped before it reads the offer, and comes back
upgraded 20 s later. a's operator charges the payment. With --control b is back after 2 s.
"""

import os
import signal
import threading
import time
from decimal import Decimal
from pathlib import Path

from operators import Network, need, within
from wire import CONTROL, Client, Prepare, Receiver, pay, route, run, told, unpaid


def case(net: Network) -> tuple[bool, str, str]:
    new, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"])
    a, b = net.line(2)
    net.binary = new
    a.restart()
    need("a payment", lambda: a.pay(b.address, "1").complete)
    receiver, asked, before = Receiver(), threading.Event(), a.balance()

    def carry(prepare: Prepare) -> bytes | int:
        answer = receiver.answer(prepare)
        if receiver.taken and not prepare.amount and not asked.is_set():
            a.process.send_signal(signal.SIGSTOP)
            asked.set()
        return 502 if prepare.amount else answer

    connector = Client(b, "acme", carry)
    route("g.acme", connector, a)
    order = {"key": "k", "amount": "50"} | receiver.details("g.acme.bruno")
    pay(a, order, 0)
    need("the question", asked.is_set)
    time.sleep(0.7)
    b.process.send_signal(signal.SIGSTOP)
    a.process.send_signal(signal.SIGCONT)
    need("the offer", lambda: Decimal(a.lane(b)["flying_out"]["value"]) > 0)
    b.stop()
    time.sleep(2 if CONTROL else 20)
    b.start()
    within(8, connector.balance)
    waiting = pay(a, order, 1)
    charge = a.run("payment", "k", "--abandon", "--charge")
    within(3, connector.balance)
    return (
        connector.balance() == receiver.received(),
        "the connector to be paid what it delivered, at the latest on the charge",
        (
            f"{told(waiting)}. The charge exits with {charge.code}: {told(pay(a, order, 0))}. The payer was charged {before - a.balance()},"
            f" the receiver got {receiver.received()}, the connector {connector.balance()}, and b lists {len(unpaid(b))} packets"
        ),
    )


run(case)
