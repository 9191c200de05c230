"""An exact 0.52 EUR is delivered as 0.55, after three T04s from the connector of a receiver that counts in cents.

With --control there are no T04s.
"""

import dataclasses
from decimal import Decimal

from operators import Network
from wire import CONTROL, Client, Prepare, Receiver, money, pay, reject, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    receiver, refusals, seen = Receiver("EUR", 2, "0.913"), [1] * (0 if CONTROL else 3), []

    def carry(prepare: Prepare) -> bytes | int:
        if prepare.amount and refusals:
            refusals.pop()
            return reject("T04")
        seen.append(str(money(prepare.amount)))
        return receiver.answer(dataclasses.replace(prepare, amount=prepare.amount * 999 // 1000))

    route("g.acme", Client(b, "acme", carry), a)
    payment = pay(a, {"key": "k", "amount": "0.65", "deliver": "0.52"} | receiver.details("g.acme.bruno"), 30)
    return receiver.received() <= Decimal("0.52"), "no more than 0.52", f"{told(payment)}, in packets of {seen}"


run(case)
