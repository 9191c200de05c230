"""A payment that has ended with nothing in doubt still says that nobody has told whether its packet arrived.

The connector's node is killed as the packet reaches the connector, and stays down until the payment is `abandoned`.
With --arrives the receiver has taken that packet, which is the first of two. With --control the node is back at once.
"""

import sys

from operators import Network, need
from wire import CONTROL, Client, Prepare, Receiver, pay, reject, route, run, told

ARRIVES = "--arrives" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    receiver, first = Receiver(), b.process

    def carry(prepare: Prepare) -> bytes:
        if prepare.amount == 0 or b.process is not first:
            return receiver.answer(prepare)
        b.stop()
        return receiver.answer(prepare) if ARRIVES else reject("T01")

    route("g.acme", Client(b, "acme", carry), a)
    order = {"key": "k", "amount": "10", "packet": "5", "timeout_s": 55} | receiver.details("g.acme.shop")
    pay(a, order, 0)
    need("the crash", lambda: first.poll() is not None)
    if not CONTROL:
        need("the doubt", lambda: pay(a, order, 1)["state"] == "abandoned", 90)
    b.start()
    if ARRIVES:
        need("the end", lambda: pay(a, order, 1)["state"] not in ("pending", "abandoned"), 90)
    else:
        need("the receiver's word", lambda: "does not show" in told(pay(a, order, 1)), 90)
    end = told(pay(a, order, 0))
    return "has not said" not in end, "a cause that is still true", end


run(case)
