"""`deliver` to an outside receiver of scale 12 whose limit is exactly that amount ends `partial`, a hair short.

The receiver gives 149 for 1, and takes at most 1,000. With --control it takes any amount.
"""

from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    a, b = net.line(2)
    receiver = Receiver("JPY", 12, 149, **({} if CONTROL else {"limit": 1000 * 10**12}))
    route("g.acme", Client(b, "acme", receiver.answer), a)
    payment = pay(a, {"key": "k", "amount": "10", "deliver": "1000"} | receiver.details("g.acme.bruno"), 40)
    return (
        payment["state"] == "complete",
        "complete, with 1000 delivered",
        f"{told(payment)}, in {len(receiver.taken)} packets",
    )


run(case)
