"""A payment shows more as `delivered` than arrived, if a hop halves its packet and the receiver ignores the minimum.

The receiver gets 5 of 10, takes it against STREAM's rules, and says so. With --control the packet arrives whole.
"""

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
    arrived = receiver.received()
    return Decimal(payment["delivered"]) == arrived, f"{arrived} delivered", told(payment)


run(case)
