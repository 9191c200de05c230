"""A reimbursement to a direct peer of the last release waits for room under a ceiling, and the payment says to upgrade or charge.

Neither helps. With --control the peer is upgraded, and the payment does not blame its version.
"""

import os
from pathlib import Path

from operators import Network, need
from wire import CONTROL, Client, Prepare, Receiver, pay, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    new, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"])
    a, b = net.line(2)
    net.binary = new
    for node in (a, b) if CONTROL else (a,):
        node.restart()
    need("a payment", lambda: a.pay(b.address, "1").complete)
    receiver = Receiver()

    def carry(prepare: Prepare) -> bytes | int:
        answer = receiver.answer(prepare)
        if prepare.amount:
            b.put("/v1/accounts/acme", connector.terms | {"ceiling": "20"})
        return 502 if prepare.amount else answer

    connector = Client(b, "acme", carry)
    route("g.acme", connector, a)
    payment = pay(a, {"key": "k", "amount": "50", "timeout_s": 10} | receiver.details("g.acme.bruno"), 45)
    need("the report", lambda: payment["state"] == "abandoned", 0)
    return "upgrade" not in told(payment), "the true cause", f"{told(payment)}; the connector has {connector.balance()}"


run(case)
