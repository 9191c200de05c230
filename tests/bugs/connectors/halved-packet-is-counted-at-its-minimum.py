"""A packet that its receiver took counts as at least its minimum. The receiver's own figure must show beside it.

The receiver gets 5 of 10, takes it against STREAM's rules, and says so.
With --strict `delivered` must be what arrived. With --control the packet arrives whole.
"""

import sys
from dataclasses import replace
from decimal import Decimal

from operators import Network
from wire import CONTROL, Client, Prepare, Receiver, pay, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    receiver, part = Receiver(), 1 if CONTROL else 2

    def carry(prepare: Prepare) -> bytes:
        return receiver.answer(replace(prepare, amount=prepare.amount // part), heeds_minimum=False)

    route("g.bank", Client(node, "connector", carry))
    payment = pay(node, {"key": "k", "amount": "10", "minimum": "9"} | receiver.details("g.bank.bruno"), 30)
    seen = (payment["state"], Decimal(payment["delivered"]), Decimal(payment["reported"]))
    arrived = receiver.received()
    right = [("complete", 10, 10) if CONTROL else ("partial", arrived, arrived)]
    allowed = right if CONTROL or "--strict" in sys.argv else [*right, ("partial", 9, arrived)]
    return seen in allowed, f"the state, `delivered` and `reported` to be in {allowed}", f"{seen}: {told(payment)}"


run(case)
