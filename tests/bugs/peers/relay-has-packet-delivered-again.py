"""A relay has the last node give an ILP client a packet that the client has taken, by sending it under a new id.

The packet is marked "never give it twice", and the last node has journalled that the client was paid for it. The outside
receiver takes it each time, and the relay pays for each. With --control the relay sends each packet once.
"""

import os
import time
from collections import Counter

from neighbour import hold, on_prepare, take_over
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    payer, relay, last = net.line(3, hold="100 USD")
    receiver = Receiver()
    connector = Client(last, "connector", receiver.answer)
    route("g.bank", connector, payer)
    _, up, down = take_over(net, relay, payer, last)

    def carry(bundle):
        down.send(bundle.onward(down))
        answer = down.answers.get(timeout=10)
        for _ in range(2 * (bundle.value > 0 and not CONTROL)):
            down.send(bundle.onward(down, os.urandom(8)))
            down.answers.get(timeout=10)
        up.send(answer)

    on_prepare(up, carry)
    time.sleep(1)
    payment = pay(payer, {"key": "k", "amount": "20"} | receiver.details("g.bank.bruno"), 30)
    time.sleep(3)
    times = max(Counter(prepare.condition for prepare in receiver.taken).values())
    return (
        times == 1,
        "each packet is given once, and the receiver has 20",
        (
            f"each was given {times} times, the receiver has {receiver.received()} and the connector {connector.balance()}; "
            f"the payer is told {told(payment)}; at the hub the relay paid {hold(net.main_hub, relay, last)['captured']}"
        ),
    )


run(case)
