"""Behind a connector with a flat fee of a cent, an exact payment brings a cent too much, or fails within its limit.

The receiver counts in cents. With --control there is no fee.
"""

from dataclasses import replace
from decimal import Decimal

from operators import Network, need
from wire import CONTROL, UNIT, Client, Receiver, pay, route, run, told

FEE = 0 if CONTROL else UNIT // 100


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    need("the route", lambda: a.pay(b.address, "1").complete)
    route("g.acme", Client(b, "acme", lambda it: receiver.answer(replace(it, amount=max(0, it.amount - FEE)))), a)
    holds, seen = True, []
    for amount, deliver in ("1.18", "1.15"), ("1.02", "1.00"):
        receiver = Receiver("USD", 2)
        order = {"key": amount, "amount": amount, "deliver": deliver, "timeout_s": 10}
        payment = pay(a, order | receiver.details(f"g.acme.{amount}"), 20)
        holds &= payment["state"] == "complete" and receiver.received() == Decimal(deliver)
        seen.append(f"{deliver}: {told(payment)}")
    return holds, "each delivers its exact amount", "; ".join(seen)


run(case)
