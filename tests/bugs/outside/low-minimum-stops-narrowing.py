"""A payment with a low minimum never makes its packets smaller, so it cannot pass a connector that has room for only 30 at once.

The receiver counts in cents of another asset, so the payer must state a minimum. It takes any rate, and says 0.01.
With --control it says 80.
"""

from operators import need
from wire import CONTROL, UNIT, Client, Receiver, money, pay, reject, route, run, told


def case(net):
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    receiver, sizes = Receiver("EUR", scale=2, rate="0.9"), []

    def carry(prepare):
        sizes.extend([prepare.amount] * bool(prepare.amount))
        return reject("T04") if prepare.amount > 30 * UNIT else receiver.answer(prepare)

    route("g.acme", Client(b, "acme", carry), a)
    order = {"key": "k", "amount": "100", "minimum": "80" if CONTROL else "0.01", "timeout_s": 15}
    payment = pay(a, order | receiver.details("g.acme.bruno"), 40)
    return (
        payment["state"] == "complete",
        "the payment to complete in smaller packets",
        f"{told(payment)}; the smallest of {len(sizes)} packets was {money(min(sizes))}",
    )


run(case)
