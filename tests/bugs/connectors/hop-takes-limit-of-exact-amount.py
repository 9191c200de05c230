"""A connector beyond the mesh keeps 490 of a payment that is to deliver 10 USD's worth, with a limit of 500 USD.

It passes on a fiftieth of each packet, the probe included. The wallet counts in dollars, or with --priced in euros, for which
the payer trusts a maker that is not on the route. An honest connector that keeps 3% must be paid. With --control only that one is tried.
"""

import sys
from dataclasses import replace
from decimal import Decimal

from operators import Network
from wire import CONTROL, Client, Receiver, pay, route, run, told

ASSET, RATE = ("EUR", "0.8") if "--priced" in sys.argv else ("USD", "1")


def case(net: Network) -> tuple[bool, str, str]:
    payer = net.corridor("1000 USD", "1000 EUR", '{"USD": "1", "EUR": "1.25"}').sender
    receiver, passed = Receiver(ASSET, 9, RATE), {"g.bank.honest": 97, "g.bank.thief": 97 if CONTROL else 2}

    def carry(prepare):
        return receiver.answer(replace(prepare, amount=prepare.amount * passed[prepare.to] // 100))

    route("g.bank", Client(payer, "bank", carry, largest_packet="1000"))
    order = {"amount": "500", "deliver": str(10 * Decimal(RATE))}
    honest, robbed = (pay(payer, order | {"key": to} | receiver.details(to), 30) for to in passed)
    is_refused = (robbed["state"], Decimal(robbed["sent"])) == ("failed", 0) and "confirmed price" in told(robbed)
    return (
        honest["state"] == "complete" and (robbed["state"] == "complete" if CONTROL else is_refused),
        "the honest connector paid, and nothing sent through the other",
        f"{told(honest)}; {told(robbed)}",
    )


run(case)
