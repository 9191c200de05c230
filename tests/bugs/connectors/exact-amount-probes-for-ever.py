"""An exact amount to an outside receiver only probes until its timeout, behind a connector that keeps its books in cents.

The connector takes 0.1%, rounds each packet down to a US cent, and gives 129 KES for 1 USD. It refuses nothing.
The order wants exactly 2000 KES for at most 20 USD. With --control the connector does not round.
"""

from operators import Network
from wire import CONTROL, UNIT, Client, Prepare, Receiver, pay, route, run, told

GRAIN = 1 if CONTROL else UNIT // 100


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    receiver, seen = Receiver("KES", 2, "129"), []

    def carry(prepare: Prepare) -> bytes | int:
        seen.append(prepare.amount)
        prepare.amount = prepare.amount * 999 // 1000 // GRAIN * GRAIN
        return receiver.answer(prepare)

    route("g.acme", Client(b, "acme", carry), a)
    order = {"key": "k", "amount": "20", "deliver": "2000", "timeout_s": 10}
    payment = pay(a, order | receiver.details("g.acme.bruno"), 30)
    return payment["state"] == "complete", "complete", f"{told(payment)}, after {len(seen)} packets"


run(case)
