"""Set-ups in which a connector's answer is lost."""

import os
import time
from pathlib import Path
from typing import Any

from operators import Network, Node, SetupError, need
from wire import CONTROL, Client, Receiver, pay, route


def lose_answer(net: Network, minimum: str) -> tuple[Node, Node, Client, Receiver, dict[str, Any]]:
    """The payer, the last node, its connector, the receiver and the order. Nobody confirms the new price, which is 1.5% worse."""
    corridor = net.corridor("1000 USD", "1000 EUR", '{"USD": "1", "EUR": "1.1"}')
    payer, last = corridor.sender, corridor.receiver
    payer.put("/v1/trusted-makers", {"makers": []})
    receiver, is_down = Receiver("EUR"), []

    def carry(prepare):
        if is_down:
            return 503
        answer = receiver.answer(prepare)
        is_down.extend([True] * bool(prepare.amount))
        return 502 if is_down else answer

    connector = Client(last, "acme", carry, method="EUR@york")
    route("g.acme", connector, payer)
    order = {"key": "k", "amount": "100", "minimum": minimum, "timeout_s": 10} | receiver.details("g.acme.bruno")
    pay(payer, order, 0)
    need("the packet to arrive", lambda: is_down)
    if not CONTROL:
        corridor.feed.prices = '{"USD": "1", "EUR": "1.117"}'
    time.sleep(2)
    is_down.clear()
    return payer, last, connector, receiver, order


def half_upgraded_line(net: Network, count: int = 2) -> tuple[Node, Node]:
    """The ends of a line made by the last release. The first is upgraded, and with --control the last too."""
    if "TALLOW_OLD_BIN" not in os.environ:
        raise SetupError("TALLOW_OLD_BIN is not set")
    new, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"])
    a, *_, b = net.line(count)
    net.binary = new
    for node in (a, b) if CONTROL else (a,):
        node.restart()
    need("a payment", lambda: a.pay(b.address, "1").complete)
    return a, b
