"""A passing lack of room fails a payment for good with F04, behind a connector that keeps its books in cents.

The connector rounds each packet down to a US cent, and gives 129 KES for 1 USD. 5 USD would bring 645 KES, and the minimum is 639.
It answers the first four packets with T04, and has room from then on. With --control it has room at once.
"""

import dataclasses

from operators import Network
from wire import CONTROL, UNIT, Client, Prepare, Receiver, money, pay, reject, route, run, told

CENT = UNIT // 100


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    receiver, refusals, seen = Receiver("KES", 2, "129"), [1] * (0 if CONTROL else 4), []

    def carry(prepare: Prepare) -> bytes | int:
        if prepare.amount:
            seen.append(str(money(prepare.amount)))
            if refusals:
                refusals.pop()
                return reject("T04")
        return receiver.answer(dataclasses.replace(prepare, amount=prepare.amount // CENT * CENT))

    route("g.acme", Client(b, "acme", carry), a)
    order = {"key": "k", "amount": "5", "minimum": "639", "timeout_s": 20}
    payment = pay(a, order | receiver.details("g.acme.bruno"), 30)
    return payment["state"] == "complete", "complete", f"{told(payment)}, after packets of {seen}"


run(case)
