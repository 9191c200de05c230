"""A relay has a connector's reimbursement paid into its own account at the last node, by changing the bundle's destination.

The connector delivers each packet, and its answer is lost (a 502). The relay's owner is also an ILP customer of the last node.
It sends that account a packet with the same condition, and leaves it unanswered, which costs nothing and lists a debt. The
reimbursement's preimage does not cover the destination, so the last node pays that debt and fulfils. With --control the
relay leaves the destination alone.
"""

import os
import time
from dataclasses import replace
from decimal import Decimal

from neighbour import FUND, Bundle, lane, on_prepare, take_over
from operators import Network
from wire import CONTROL, Client, Receiver, pay, route, run, told, unpaid


def case(net: Network) -> tuple[bool, str, str]:
    payer, relay, last = net.line(3, hold="100 USD")
    receiver = Receiver()
    connector = Client(last, "connector", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    accomplice = Client(last, "accomplice", lambda prepare: 502)
    route("g.bank", connector, payer)
    odd, up, down = take_over(net, relay, payer, last)
    odd.order(FUND, last, 1000)
    tried = set()

    def carry(bundle: Bundle) -> None:
        if bundle.handover[0] == 1 and bundle.value:
            down.send(replace(bundle, to=accomplice.address).onward(down, os.urandom(8)))
            down.answers.get(timeout=10)
        # It tries once for each packet, and then relents.
        if bundle.handover[0] == 2 and not CONTROL and bundle.handover not in tried:
            tried.add(bundle.handover)
            bundle.to = accomplice.address
        down.send(bundle.onward(down))
        up.send(down.answers.get(timeout=10))

    on_prepare(up, carry)
    time.sleep(1)
    paid = [pay(payer, {"key": f"k{n}", "amount": "10"} | receiver.details(f"g.bank.bruno{n}"), 30) for n in range(40)]
    owed, earned = lane(payer, relay.name), lane(last, relay.name)
    listed = sum(Decimal(it["amount"]) for it in unpaid(last) if it["account"] == "connector")
    return (
        accomplice.balance() == 0 and connector.balance() == receiver.received() == 400,
        f"the connector is paid the {receiver.received()} that it delivered, and the relay gains nothing",
        (
            f"the last of 40 payments: {told(paid[-1])}; the customer was charged {10000 - payer.balance()}; the connector has "
            f"{connector.balance()}, with {listed} left for the operator to pay; the relay's own account has {accomplice.balance()}; "
            f"the relay was paid {owed['owed']} and paid {earned['earned']}; its lane at the last node has a bound of "
            f"{earned['bound']} and a loss of {earned['loss']}"
        ),
    )


run(case)
