"""Behind a connector with a flat fee of a cent, an exact payment brings a cent too much, or fails within its limit.

The receiver counts in cents. With --control there is no fee.
"""

from decimal import Decimal

from flat_fee import payer_behind_fee
from operators import Network
from wire import Receiver, pay, run, told


def case(net: Network) -> tuple[bool, str, str]:
    a = payer_behind_fee(net, lambda: receiver)
    holds, seen = True, []
    for amount, deliver in ("1.18", "1.15"), ("1.02", "1.00"):
        receiver = Receiver("USD", 2)
        order = {"key": amount, "amount": amount, "deliver": deliver, "timeout_s": 10}
        payment = pay(a, order | receiver.details(f"g.acme.{amount}"), 20)
        holds &= payment["state"] == "complete" and receiver.received() == Decimal(deliver)
        seen.append(f"{deliver}: {told(payment)}")
    return holds, "each delivers its exact amount", "; ".join(seen)


run(case)
