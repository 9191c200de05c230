"""A minimum that the rate can never meet waits out its whole timeout and ends with T04 or F04 by chance, behind a connector with little room.

The connector gives 0.79 GBP for 1 USD and has room for 30 USD at a time. The order wants 90 GBP for 100 USD.
With --control the connector has room for everything.
"""

import time

from operators import Network
from wire import CONTROL, UNIT, Client, Receiver, pay, reject, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    receiver = Receiver("GBP", 2, "0.79")
    connector = Client(
        b, "acme", lambda it: reject("T04") if it.amount > 30 * UNIT and not CONTROL else receiver.answer(it)
    )
    route("g.acme", connector, a)
    began = time.monotonic()
    payment = pay(
        a, {"key": "k", "amount": "100", "minimum": "90", "timeout_s": 20} | receiver.details("g.acme.bruno"), 40
    )
    took = time.monotonic() - began
    return payment["failure"]["code"] == "F04" and took < 10, "F04 at once", f"{told(payment)} after {took:.1f} s"


run(case)
