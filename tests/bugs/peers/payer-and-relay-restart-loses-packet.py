"""A relay loses an outside packet for good if it and the payer's node restart together, however quickly.

a - b - c, and c's connector has a packet of 50 when a and b are killed. It is fulfilled, and both are back within a second. With --control only b is killed.
"""

import threading
import time
from decimal import Decimal

from operators import Network, need
from wire import CONTROL, Client, Prepare, Receiver, pay, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    receiver, crashed = Receiver(), threading.Event()

    def carry(prepare: Prepare) -> bytes:
        answer = receiver.answer(prepare)
        if prepare.amount and receiver.taken:
            crashed.wait(10)
        return answer

    connector = Client(c, "acme", carry)
    route("g.acme", connector, a)
    order = {"key": "k", "amount": "50", "timeout_s": 60} | receiver.details("g.acme.bruno")
    before = a.balance()
    pay(a, order, 0)
    need("the packet to arrive", lambda: receiver.taken)
    down = [b] if CONTROL else [b, a]
    for node in down:
        node.stop()
    crashed.set()
    for node in down:
        node.start()
    payment = pay(a, order, 40)
    time.sleep(22)
    lost = Decimal(c.lane(b)["counters"]["earned"]) - Decimal(b.lane(c)["counters"]["owed"])
    return (
        lost == 0,
        "a restart within a second loses nothing",
        (
            f"{told(payment)}; the customer was charged {before - a.balance()}, a owes b {a.lane(b)['counters']['owed']}, "
            f"the connector has {connector.balance()}, b lost {lost} and shows {b.lane(a)['loss']} on a's lane"
        ),
    )


run(case)
