"""A connector that keeps a cent of each packet, or nothing with --control."""

from collections.abc import Callable
from dataclasses import replace

from operators import Network, Node, need
from wire import CONTROL, UNIT, Client, Receiver, route

FEE = 0 if CONTROL else UNIT // 100


def payer_behind_fee(net: Network, receiver: Callable[[], Receiver]) -> Node:
    """A node that reaches g.acme through its peer's connector. `receiver` gives whoever answers there now."""
    a, b = net.line(2)
    need("the route", lambda: a.pay(b.address, "1").complete)
    route("g.acme", Client(b, "acme", lambda it: receiver().answer(replace(it, amount=max(0, it.amount - FEE)))), a)
    return a
