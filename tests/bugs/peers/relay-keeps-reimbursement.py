"""A relay keeps the money that a payer sends to reimburse a connector, again and again, and no lane shows a loss.

The connector delivers each packet, and its answer is lost (a 502). The payer finds from the receiver's total that the
packet arrived, and sends a reimbursement, whose preimage is in the clear. The relay fulfils that itself.
With --control it passes the reimbursement on.
"""

import time

from neighbour import CAPTURE, FUND, fulfill_frame, hold, lane, on_prepare, take_over
from wire import CONTROL, Client, Receiver, pay, route, run


def case(net):
    payer, relay, last = net.line(3, hold="100 USD")
    receiver = Receiver()
    connector = Client(last, "connector", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.bank", connector, payer)
    odd, up, down = take_over(net, relay, payer, last)
    odd.order(FUND, last, 1000)

    def carry(bundle):
        if bundle.handover[0] == 2 and not CONTROL:
            return up.send(fulfill_frame(bundle.id, bundle.value, [(bundle.handover[1:33], b"")]))
        down.send(bundle.onward(down))
        up.send(down.answers.get(timeout=10))

    on_prepare(up, carry)
    time.sleep(1)
    states = [
        pay(payer, {"key": f"k{n}", "amount": "40"} | receiver.details(f"g.bank.bruno{n}"), 30)["state"]
        for n in range(10)
    ]
    time.sleep(3)
    odd.order(CAPTURE, payer, lane(payer, relay.name)["owed"])
    got, gave = hold(net.main_hub, payer, relay)["captured"], hold(net.main_hub, relay, last)["captured"]
    return (
        connector.balance() >= receiver.received(),
        f"the connector is paid the {receiver.received()} that it delivered",
        (
            f"{states.count('complete')} of 10 payments complete, the customer charged {10000 - payer.balance()}, the connector paid "
            f"{connector.balance()}; at the hub the relay took {got} and paid {gave}, on a bound of {lane(payer, relay.name)['bound']}; "
            f"the lanes show losses of {lane(payer, relay.name)['loss']} and {lane(last, relay.name)['loss']}"
        ),
    )


run(case)
