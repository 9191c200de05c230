"""A packet of 20 arrives, and its answer is lost. The node asks, and the receiver's total has grown from 0 to 20.

The order has no `sole_payer`, so the packet rightly stays in doubt. But the cause says that the total does not show it.
With --control the order has `sole_payer`.
"""

from operators import need
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    receiver = Receiver()

    def carry(prepare):
        answer = receiver.answer(prepare)
        return 502 if prepare.amount else answer

    route("g.acme", Client(b, "acme", carry), a)
    order = {"key": "k", "amount": "20", "timeout_s": 20} | receiver.details("g.acme.bruno") | {"sole_payer": CONTROL}
    payment = pay(a, order, 40)
    need("the packet to arrive", lambda: receiver.received() == 20, 0)
    return (
        "total does not show" not in told(payment),
        "a cause that does not deny the total's growth",
        f"the total grew from 0 to {receiver.received()}; the payer is told {told(payment)}",
    )


run(case)
