"""A payment is reported `complete`, and charged in full, with less delivered than its stated minimum.

The receiver's node fulfils every bundle, and with the last says in its sealed total that a hundredth has arrived. The sender's node
copies that figure. A receiver outside Tallow that does the same ends the payment as `partial`, also under the minimum.
With --control both receivers tell the truth.
"""

from decimal import Decimal

from neighbour import CAPTURE, hold, lane, receive, take_over, units
from wire import CONTROL, Client, Receiver, pay, route, run, told


class Denier(Receiver):
    """Takes a packet, and reports a hundredth of it."""

    def answer(self, prepare):
        return super().answer(prepare, reported=lambda units: units if CONTROL else units // 100)


def case(net):
    node, other = net.line(2, hold="100 USD")
    odd, peer = take_over(net, other, node)
    receive(odd, peer, lambda taken: taken if CONTROL or taken < units(500) else taken // 100)
    inside = pay(node, {"key": "a", "to": other.address, "amount": "500", "minimum": "495"}, 30)
    odd.order(CAPTURE, node, inside["sent"])
    captured, loss = hold(net.main_hub, node, other)["captured"], lane(node, other.name)["loss"]
    receiver = Denier()
    route("g.bank", Client(node, "connector", receiver.answer))
    outside = pay(node, {"key": "b", "amount": "50", "minimum": "49.50"} | receiver.details("g.bank.bruno"), 30)
    return (
        all(Decimal(it["delivered"]) >= Decimal(it["sent"]) * Decimal("0.99") for it in (inside, outside)),
        "at least 495 delivered for 500, and 49.50 for 50",
        (
            f"to a Tallow address: {told(inside)}, minimum {inside['minimum']} (the peer captured {captured}, the lane's loss is {loss}); "
            f"to an outside receiver, which took {receiver.received()}: {told(outside)}"
        ),
    )


run(case)
