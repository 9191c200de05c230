"""`tallow payment KEY --abandon --charge` exits 4, which says to run it again. The second run drops the connector's money.

b's connector delivers 50 to a receiver that keeps no total, and answers 502, so the payment is in doubt. b is stopped for a
few seconds. The operator charges the payment, gets exit 4, and runs the same command again. --control runs it once.
"""

import signal

from operators import need, within
from wire import CONTROL, Client, Receiver, pay, route, run


def case(net):
    a, b = net.line(2)
    receiver = Receiver(tells_total=False)

    def carry(prepare):
        answer = receiver.answer(prepare)
        return 502 if prepare.amount else answer

    connector = Client(b, "acme", carry)
    route("g.acme", connector, a)
    order = {"key": "k", "amount": "50", "timeout_s": 30} | receiver.details("g.acme.bruno")
    need("a doubt", lambda: pay(a, order, 5)["state"] == "abandoned", 60)
    b.stop(signal.SIGTERM)
    exits = [a.run("payment", "k", "--abandon", "--charge").code for _ in range(1 if CONTROL else 2)]
    b.start()
    within(30, lambda: connector.balance() == 50)
    seen = (
        f"exits {exits}; the customer paid {10000 - a.balance()}, the receiver took {receiver.received()}, "
        f"the connector has {connector.balance()}, and a's equity is {a.get('/v1/books')[0]['equity']}"
    )
    return connector.balance() == 50, "the connector to be paid 50", seen


run(case)
