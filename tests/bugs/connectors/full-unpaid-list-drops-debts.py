"""Once a connector's list of unpaid packets is full, it is never reimbursed for a smaller packet.

a - b. A client of b sends 4,096 packets of 60 while the connector's proxy answers 502. None is delivered or
charged. Later a pays 50 through the connector, which delivers it, and the answer is lost. With --control only 4,000 are sent.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from operators import SetupError
from wire import CONTROL, Client, Receiver, pay, plain, route, run, told


def case(net):
    a, b = net.line(2)
    receiver, outage = Receiver(), [True]

    def carry(prepare):
        if outage:
            return 502
        answer = receiver.answer(prepare)
        return 502 if prepare.amount else answer

    connector, client = Client(b, "acme", carry), Client(b, "amina", balance="2000")
    route("g.acme", connector, a)
    with ThreadPoolExecutor(32) as pool:
        said = set(pool.map(lambda _: client.send(plain("g.acme.shop", "60"))[:3], range(4000 if CONTROL else 4096)))
    if said != {"T00"}:
        raise SetupError(f"the packets got {said}")
    outage.clear()
    payment = pay(a, {"key": "k", "amount": "50"} | receiver.details("g.acme.bruno"), 30)
    time.sleep(1)
    seen = f"{told(payment)}; the receiver got {receiver.received()}, and the connector {connector.balance()}"
    return connector.balance() == receiver.received() > 0, "the connector to be paid what it delivered", seen


run(case)
