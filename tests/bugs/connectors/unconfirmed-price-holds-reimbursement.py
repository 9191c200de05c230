"""After a lost answer, a price that nobody confirms moves past the payment's minimum, and the payment waits for its operator.

Meanwhile the packet must be reserved and listed. A charge must then pay the connector, and leave the rest listed.
With --strict it must end by itself. With --control the price stays.
"""

import sys
from decimal import Decimal

from lost_answer import lose_answer
from operators import Network, need
from wire import CONTROL, pay, run, told, unpaid


def case(net: Network) -> tuple[bool, str, str]:
    payer, last, connector, receiver, order = lose_answer(net, "90")

    def owed() -> Decimal:
        return sum((Decimal(packet["amount"]) for packet in unpaid(last)), Decimal(0))

    payment = pay(payer, order, 40)
    if "--strict" in sys.argv:
        return payment["state"] == "complete", "the payment to end by itself", told(payment)
    waits = (payment["state"], Decimal(payment["in_doubt"]), owed()) == ("abandoned", 100, receiver.received())
    if waits:
        payer.run("payment", "k", "--abandon", "--charge")
        need("the reimbursement", connector.balance)
    is_paid = connector.balance() + owed() == receiver.received() and owed() <= receiver.received() * Decimal("0.02")
    return (
        is_paid and (payment["state"] == "complete" or (waits and not CONTROL)),
        "the packet reserved and listed, and after a charge the connector paid all but what stays listed",
        f"{told(payment)}; then the connector has {connector.balance()} of {receiver.received()}, with {owed()} listed",
    )


run(case)
