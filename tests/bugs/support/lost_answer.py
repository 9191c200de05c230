"""Set-ups in which a connector's answer is lost."""

import time
from typing import Any

from operators import Network, Node, need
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
