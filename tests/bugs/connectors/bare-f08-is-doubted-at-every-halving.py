"""An honest connector whose F08 names no limit makes a small exact payment with a roomy `amount` time out with nothing sent.

There is one route, and the connector takes packets up to 0.05. The order is to deliver 1, with an `amount` of 5,000 and 15 s.
With --control the connector's F08 names its limit.
"""

import time

from wire import CONTROL, UNIT, Client, Receiver, pay, reject, route, run, told

LIMIT = UNIT // 20


def case(net):
    a, b = net.line(2, money="1000000 USD", hold="100000 USD")
    receiver, refused = Receiver(), []

    def carry(prepare):
        if prepare.amount <= LIMIT:
            return receiver.answer(prepare)
        refused.append(prepare.amount)
        return reject("F08", (prepare.amount.to_bytes(8) + LIMIT.to_bytes(8)) * CONTROL)

    route("g.bank", Client(b, "connector", carry), a)
    began = time.monotonic()
    paid = pay(
        a, {"key": "k", "amount": "5000", "deliver": "1", "timeout_s": 15} | receiver.details("g.bank.bruno"), 25
    )
    seen = f"{told(paid)} after {time.monotonic() - began:.1f} s and {len(refused)} F08s, for {len(set(refused))} sizes"
    return paid["state"] == "complete", "1 is delivered", seen


run(case)
