"""Behind a connector with a flat fee of a cent, an exact payment that one packet would complete is cut up, and ends partial or brings too much.

There is no fault and no narrow lane. The receiver counts shillings in cents, at 130 to the dollar. With --control there is no fee.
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
    for amount, deliver in ("7.35", "950.72"), ("8.56", "1107.23"), ("47.35", "6124.72"):
        receiver = Receiver("KES", 2, 130)
        order = {"key": amount, "amount": amount, "deliver": deliver, "timeout_s": 5}
        payment = pay(a, order | receiver.details(f"g.acme.{amount}"), 10)
        holds &= payment["state"] == "complete" and receiver.received() == Decimal(deliver)
        seen.append(f"{deliver}: {told(payment)} in {len(receiver.taken)} packets")
    return holds, "each delivers its exact amount", "; ".join(seen)


run(case)
