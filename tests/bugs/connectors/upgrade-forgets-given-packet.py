"""A packet that the last release gave to a connector is never paid, or listed, if the node is upgraded before it is settled.

b runs 0873548. Its connector delivers 50 and answers 202. b is killed and started with the new binary, and
the connector posts its Fulfill back at once. With --slow b is down for 17 s, so that the packet expires.
With --control b runs the new binary from the start.
"""

import sys
import time

from operators import Network, need
from programs import PREVIOUS_RELEASE, THIRD_RELEASE
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    new, net.binary = net.binary, THIRD_RELEASE
    a, b = net.line(2)
    net.binary = new if CONTROL else PREVIOUS_RELEASE
    net.upgrade_others(*[b] * (not CONTROL))
    net.binary = new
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
    time.sleep(17 if "--slow" in sys.argv else 0)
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
