"""A crash with only a probe out, which nothing can fulfil, leaves an exact payment waiting for a next hop that is gone.

a and its cheaper relay b crash together, as on one machine, and only a comes back. Another relay leads to the receiver.
With --control b comes back too.
"""

import threading

from operators import Network, link, need, within
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    a, b, z = net.line(3)
    spare = net.node("spare", net.main_hub, "10000 USD")
    spare.put("/v1/fee", {"fee_ppm": 5000})
    link(a, spare, "1000 USD")
    link(spare, z, "1000 USD")
    need("the route", lambda: a.pay(z.address, "1").complete)
    receiver, probed, is_down = Receiver("EUR", 2), [], threading.Event()

    def carry(prepare):
        if prepare.amount and not probed:
            probed.append(prepare)
            is_down.wait(5)
        return receiver.answer(prepare)

    route("g.acme", Client(z, "acme", carry), a)
    order = {"key": "k", "amount": "60", "deliver": "50", "timeout_s": 60} | receiver.details("g.acme.bruno")
    pay(a, order, 0)
    need("the probe", lambda: probed)
    a.stop()
    b.stop()
    is_down.set()
    a.start()
    if CONTROL:
        b.start()
    need("the other route", lambda: a.pay(z.address, "1").complete)
    within(75, lambda: pay(a, order, 0)["state"] in ("complete", "failed"))
    payment = pay(a, order, 0)
    return (
        payment["state"] == "complete",
        "it goes by the other relay",
        f"{told(payment)}, in doubt {payment['in_doubt']}",
    )


run(case)
