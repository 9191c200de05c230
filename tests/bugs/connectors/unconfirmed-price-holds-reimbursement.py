"""After a lost answer, a price that nobody confirms moves past the payment's minimum, and the payment waits for its operator.

With --control the price stays.
"""

from lost_answer import lose_answer
from operators import Network
from wire import pay, run, told


def case(net: Network) -> tuple[bool, str, str]:
    payer, _, connector, _, order = lose_answer(net, "90")
    payment = pay(payer, order, 40)
    seen = f"{told(payment)}; the connector has {connector.balance()}"
    return payment["state"] == "complete", "the payment to end by itself", seen


run(case)
