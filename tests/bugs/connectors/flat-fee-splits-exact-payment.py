"""Behind a connector with a flat fee of a cent, an exact payment that one packet would complete is cut up, and ends partial or brings too much.

There is no fault and no narrow lane. The receiver counts shillings in cents, at 130 to the dollar. With --control there is no fee.
"""

from decimal import Decimal

from flat_fee import payer_behind_fee
from operators import Network
from wire import Receiver, pay, run, told


def case(net: Network) -> tuple[bool, str, str]:
    a = payer_behind_fee(net, lambda: receiver)
    holds, seen = True, []
    for amount, deliver in ("7.35", "950.72"), ("8.56", "1107.23"), ("47.35", "6124.72"):
        receiver = Receiver("KES", 2, 130)
        order = {"key": amount, "amount": amount, "deliver": deliver, "timeout_s": 5}
        payment = pay(a, order | receiver.details(f"g.acme.{amount}"), 10)
        holds &= payment["state"] == "complete" and receiver.received() == Decimal(deliver)
        seen.append(f"{deliver}: {told(payment)} in {len(receiver.taken)} packets")
    return holds, "each delivers its exact amount", "; ".join(seen)


run(case)
