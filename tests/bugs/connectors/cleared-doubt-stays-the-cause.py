"""A payment that has ended with nothing in doubt still says that nobody has told whether its packet arrived.

The connector's node is killed as the packet reaches the connector, and stays down until the payment is `abandoned`.
With --arrives the receiver has taken that packet, which is the first of two. With --control the node is back at once.
"""

import sys
from decimal import Decimal

from operators import Network, need, within
from wire import CONTROL, Client, Prepare, Receiver, pay, reject, route, run, told

ARRIVES = "--arrives" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    receiver, first, asked = Receiver(), b.process, []

    def carry(prepare: Prepare) -> bytes:
        if b.process is not first:
            asked.append(prepare)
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
        end = told(pay(a, order, 0))
        return "has not said" not in end, "a cause that is still true", end
    need("a question to the receiver", lambda: asked, 90)
    is_true = within(90, lambda: "does not show" in told(pay(a, order, 1)))
    payment = pay(a, order, 0)
    facts = (payment["state"], Decimal(payment["in_doubt"]), Decimal(payment["sent"]), receiver.received())
    return (
        is_true and "has not said" not in told(payment) and facts == ("abandoned", 5, 0, 0),
        "a cause that is still true, with 5 in doubt and nothing received",
        f"{told(payment)}; {payment['in_doubt']} in doubt, and {receiver.received()} received",
    )


run(case)
