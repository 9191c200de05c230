"""Any client that knows a packet's condition, such as its receiver, holds up the connector's reimbursement for as long as it likes.

The connector delivers 40 and hangs. A client keeps packets of 41 with that condition in flight to an account of its own at the
connector's node, and rejects each, so they cost it nothing. With --control they have another condition.
"""

import os
import threading
import time
from contextlib import suppress

from operators import Network, need
from wire import CONTROL, UNIT, Client, Prepare, Receiver, pay, reject, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    payer, last = net.line(2, hold="5000 USD")
    receiver = Receiver()

    def connect(prepare: Prepare) -> bytes:
        answer = receiver.answer(prepare)
        if prepare.amount > 1 and answer[0] == 13:
            time.sleep(20)
        return answer

    def sit(_: Prepare) -> bytes:
        time.sleep(3)
        return reject("F99")

    connector, sink = Client(last, "connector", connect), Client(last, "sink", sit)
    stranger = Client(payer, "stranger", balance="500")
    route("g.bank", connector, payer)
    order = {"key": "k", "amount": "40"} | receiver.details("g.bank.bruno")
    pay(payer, order, 0)
    need("the delivery", lambda: receiver.received() == 40)

    def send() -> None:
        condition = os.urandom(32) if CONTROL else receiver.taken[-1].condition
        with suppress(Exception):
            stranger.send(Prepare(41 * UNIT, time.time() + 10, condition, sink.address))

    net.repeat(1, lambda: threading.Thread(target=send, daemon=True).start())
    pay(payer, order, 60)
    time.sleep(30 * (connector.balance() < 39))
    return (
        connector.balance() >= 39,
        "the connector to be reimbursed",
        f"it has {connector.balance()}, the stranger {stranger.balance()}, and the payment is {told(pay(payer, order, 0))}",
    )


run(case)
