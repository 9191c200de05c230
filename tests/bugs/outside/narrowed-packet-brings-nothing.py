"""A connector says T04 for 3 s. The receiver counts in cents of another asset, and fulfils any packet of 0.

The minimum is too low to tell the rate, so only probes can keep narrowed packets from bringing nothing.
With --control the receiver counts in billionths.
"""

import time
from decimal import Decimal

from operators import need
from wire import CONTROL, UNIT, Client, Receiver, pay, reject, route, run, told


def case(net):
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    receiver, dry_since = Receiver("EUR", rate="0.9", scale=9 if CONTROL else 2, tells_total=False), []

    def carry(prepare):
        units = prepare.amount * 10**receiver.scale // UNIT
        dry_since.extend([time.monotonic()] * bool(units))
        if units and time.monotonic() < dry_since[0] + 3:
            return reject("T04")
        return receiver.answer(prepare, heeds_minimum=units > 0)

    route("g.acme", Client(b, "acme", carry), a)
    began = time.monotonic()
    payment = pay(
        a, {"key": "k", "amount": "2", "minimum": "0.20", "timeout_s": 40} | receiver.details("g.acme.bruno"), 50
    )
    got = receiver.received()
    return (
        payment["state"] == "complete" and got == Decimal(payment["delivered"]),
        "the payment to wait for the connector, and complete",
        f"after {time.monotonic() - began:.1f} s of 40: {told(payment)}; the receiver has {got}",
    )


run(case)
