"""A relay has a packet's reimbursement booked to a larger copy of its own, so the packet stays listed and can be paid twice.

The connector delivers 40, and its answer is lost. The relay has taken the packet's mark off, and adds a marked copy of 40.01,
which the connector rejects. With --lost that copy has no mark, and its answer is lost too. With --control there is no copy.
"""

import dataclasses
import os
import sys
import time
from decimal import Decimal
from typing import Any

from neighbour import Bundle, on_prepare, take_over, units
from operators import Network, need
from wire import CONTROL, Client, Receiver, pay, reject, route, run, told, unpaid

IS_LOST = "--lost" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    payer, relay, last = net.line(3, hold="1000 USD")
    receiver = Receiver()

    def connect(prepare: Any) -> Any:
        if prepare.amount > units(40):
            return 502 if IS_LOST else reject("F06")
        return (receiver.answer(prepare), 502)[prepare.amount > 0]

    connector = Client(last, "connector", connect)
    route("g.bank", connector, payer)
    _, up, down = take_over(net, relay, payer, last)

    def exchange(bundle: Bundle) -> bytes:
        down.send(bundle.onward(down))
        return bytes(down.answers.get(timeout=10))

    def carry(bundle: Bundle) -> None:
        is_packet = bundle.handover == b"\1" and bundle.value > 0
        answer = exchange(dataclasses.replace(bundle, handover=b"\0") if is_packet else bundle)
        if is_packet and not CONTROL:
            parts = [(units("40.01"), *bundle.parts[0][1:])]
            exchange(dataclasses.replace(bundle, id=os.urandom(8), handover=bytes([not IS_LOST]), parts=parts))
        up.send(answer)

    on_prepare(up, carry)
    time.sleep(1)
    payment = pay(payer, {"key": "k", "amount": "40"} | receiver.details("g.bank.bruno"), 30)
    need("the packet to arrive", receiver.received)
    listed = [it["amount"] for it in unpaid(last)]
    return (
        connector.balance() >= 40 and 40 not in map(Decimal, listed),
        "the packet of 40 is reimbursed, and leaves the list",
        f"the payment is {told(payment)}; the connector has {connector.balance()}; the last node lists {listed}",
    )


run(case)
