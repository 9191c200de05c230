"""An outside receiver that is to get exactly 100 gets several times that, if a relay drops the data of its Fulfills.

The receiver is honest, and the relay passes every unit on. A packet whose reply is missing counts as its share of the order's
minimum, which is `deliver` over `amount`, so the sender goes on paying. It is told that 100 arrived. With --control no data is dropped.
With --receiver the relay is honest, and the receiver reports a quarter of each packet that it takes.
"""

import sys
import time
from decimal import Decimal

from neighbour import FUND, fulfill_frame, on_prepare, take_over
from rawlink import Reader
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    payer, relay, last = net.line(3, hold="100 USD")
    receiver, lies = Receiver(), "--receiver" in sys.argv and not CONTROL

    def answer(prepare):
        return receiver.answer(prepare, lambda units: units // 4 if lies and receiver.taken else units)

    route("g.bank", Client(last, "connector", answer), payer)
    odd, up, down = take_over(net, relay, payer, last)
    odd.order(FUND, last, 1000)

    def carry(bundle):
        down.send(bundle.onward(down))
        answer = down.answers.get(timeout=10)
        if answer[0] == 3 and bundle.value and not (CONTROL or lies):
            (rest := Reader(answer[9:])).varint(), rest.varint()
            answer = fulfill_frame(bundle.id, bundle.value, [(rest.blob(), b"")])
        up.send(answer)

    on_prepare(up, carry)
    time.sleep(1)
    paid = pay(payer, {"key": "k", "amount": "500", "deliver": "100"} | receiver.details("g.bank.bruno"), 60)
    return (
        receiver.received() <= 102 and Decimal(paid["sent"]) <= 102,
        "no more than 102 is sent, and arrives",
        f"{told(paid)}; the receiver got {receiver.received()}, and the customer was charged {10000 - payer.balance()}",
    )


run(case)
