"""A relay keeps the money that a payer sends to reimburse a connector, again and again, and no lane shows a loss.

The connector delivers each packet, and its answer is lost (a 502). The payer finds from the receiver's total that the
packet arrived, and sends a reimbursement. The relay fulfils that itself, with the bytes that once were its preimage.
No money can reach the connector while the only relay passes none on. So the relay must gain nothing, the customer must not
be charged, and all that was delivered must be listed. The last node's operator then pays half of the list, and the relay
relents: the connector and that operator must each be made whole. With --control the relay passes all on from the start.
"""

import time
from decimal import Decimal

from neighbour import CAPTURE, FUND, fulfill_frame, hold, lane, on_prepare, take_over
from operators import need
from wire import CONTROL, Client, Receiver, pay, route, run, unpaid


def case(net):
    payer, relay, last = net.line(3, hold="100 USD")
    receiver = Receiver()
    connector = Client(last, "connector", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.bank", connector, payer)
    odd, up, down = take_over(net, relay, payer, last)
    odd.order(FUND, last, 1000)

    kept, relents = set(), [True] * CONTROL

    def carry(bundle):
        if bundle.handover[0] == 2 and not relents:
            kept.add(bundle.handover[33:])
            return up.send(fulfill_frame(bundle.id, bundle.value, [(bundle.handover[1:33], b"")]))
        down.send(bundle.onward(down))
        up.send(down.answers.get(timeout=10))

    on_prepare(up, carry)
    time.sleep(1)
    orders = [{"key": f"k{n}", "amount": "40"} | receiver.details(f"g.bank.bruno{n}") for n in range(10)]
    for number, order in enumerate(orders):
        pay(payer, order, 30 * CONTROL)
        need("a reimbursement", lambda number=number: CONTROL or len(kept) > number)
    time.sleep(1)
    listed, owed = unpaid(last), Decimal(lane(payer, relay.name)["owed"])
    charged = sum(Decimal(pay(payer, order, 0)["sent"]) for order in orders)
    unlisted = receiver.received() - connector.balance() - sum(Decimal(packet["amount"]) for packet in listed)
    meanwhile = f"the relay was owed {owed}, the customer charged {charged}, {len(listed)} listed and {unlisted} not"
    was_safe = owed == charged == 400 * CONTROL and unlisted == 0

    for packet in listed[::2]:
        last.must("unpaid", "pay", packet["id"])
    relents.append(True)
    states = [pay(payer, order, 30)["state"] for order in orders]
    time.sleep(3)
    odd.order(CAPTURE, payer, lane(payer, relay.name)["owed"])
    got, gave = hold(net.main_hub, payer, relay)["captured"], lane(last, relay.name)["earned"]
    sums = [10000 - payer.balance(), Decimal(got), Decimal(gave), connector.balance(), receiver.received()]
    return (
        was_safe and states == ["complete"] * 10 and sums == [400] * 5 and not unpaid(last),
        f"the connector is paid the {receiver.received()} that it delivered",
        (
            f"{meanwhile}; then {states.count('complete')} of 10 payments complete, the customer charged {sums[0]}, the "
            f"connector paid {connector.balance()}; the relay took {got} and paid {gave}"
        ),
    )


run(case)
