"""A relay keeps 99% of a connector's reimbursement by announcing that fee, if the receiver counts in an asset outside the mesh.

The payment states a minimum, 1% under what it should bring. The connector delivers its packet, and the answer is lost (a 502).
The relay, which had no fee, then announces 99%. The reimbursement is planned with no minimum and no limit on fees.
With --control the receiver counts in USD, and the reimbursement waits until the relay has dropped its fee again.
"""

import time
from decimal import Decimal

from gossip import Table, announcement
from neighbour import FUND, USD, Bundle, lane, on_prepare, take_over
from operators import Network
from rawlink import Reader, raw, varint
from wire import CONTROL, Client, Receiver, pay, route, run, told, unpaid


def case(net: Network) -> tuple[bool, str, str]:
    payer, relay, last = net.line(3, hold="1000 USD")
    receiver = Receiver() if CONTROL else Receiver("MXN", rate=20)
    connector = Client(last, "connector", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.bank", connector, payer)
    odd, up, down = take_over(net, relay, payer, last)
    odd.order(FUND, last, 1000)
    table, fees = Table(up), []

    def announce(fee: int) -> None:
        fees.append(fee)
        table.add(announcement(odd.secret, [(USD, raw(payer.key)), (USD, raw(last.key))], fee=fee))
        time.sleep(2)

    def carry(bundle: Bundle) -> None:
        value = bundle.value
        if bundle.handover[0] == 2 and fees[-1]:
            bundle.parts = [(-(-value // 100), *bundle.parts[0][1:])]
        down.send(bundle.onward(down))
        answer = down.answers.get(timeout=10)
        if answer[0] == 3:
            (rest := Reader(answer[9:])).varint()
            answer = answer[:9] + varint(value) + rest.data[rest.at :]
        elif bundle.handover[0] == 1 and value:
            announce(990_000)
        up.send(answer)

    on_prepare(up, carry)
    announce(0)
    order = {"key": "k", "amount": "50", "minimum": str(Decimal("49.5") * receiver.rate)} | receiver.details(
        "g.bank.bruno"
    )
    pay(payer, order, 10)
    announce(0)
    paid = pay(payer, order, 20)
    return (
        connector.balance() >= 49,
        "the connector gets at least 98% of the 50 that it delivered",
        (
            f"{told(paid)}; the connector has {connector.balance()}, and {[it['amount'] for it in unpaid(last)]} is left for the "
            f"operator to pay; the relay was paid {lane(payer, relay.name)['owed']} and paid {lane(last, relay.name)['earned']}"
        ),
    )


run(case)
