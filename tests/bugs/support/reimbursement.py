"""Judges a payment whose connector has delivered a packet that nobody fulfilled."""

from decimal import Decimal
from typing import Any

from neighbour import lane
from operators import Node
from wire import Client, Receiver, told, unpaid


def verdict(
    payment: dict[str, Any], receiver: Receiver, connector: Client, line: tuple[Node, Node, Node]
) -> tuple[bool, str, str]:
    payer, relay, last = line
    return (
        connector.balance() >= Decimal(payment["sent"]) * Decimal("0.99"),
        "the connector is reimbursed before the customer is charged",
        (
            f"the payment is {told(payment)}; the receiver has {receiver.received()} and the connector {connector.balance()}; "
            f"the payer's node paid {lane(payer, relay.name)['owed']}; the last node lists {[it['amount'] for it in unpaid(last)]}"
        ),
    )
