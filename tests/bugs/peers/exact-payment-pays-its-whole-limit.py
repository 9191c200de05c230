"""A receiver that is to get exactly 10 takes the payment's whole limit of 500, by saying that nothing has arrived.

It is the payer's direct peer, in the same currency. It fulfils each bundle of 10, with a sealed total of nothing delivered,
and an `auto` payment sends what is lacking again and again. With --control it tells the truth.
"""

from decimal import Decimal

from neighbour import CAPTURE, hold, lane, receive, take_over
from wire import CONTROL, pay, run, told


def case(net):
    node, other = net.line(2, hold="100 USD")
    odd, peer = take_over(net, other, node)
    receive(odd, peer, lambda taken: taken if CONTROL else 0)
    payment = pay(node, {"key": "bill", "to": other.address, "amount": "500", "deliver": "10"}, 30)
    odd.order(CAPTURE, node, payment["sent"])
    return (
        Decimal(payment["sent"]) == 10,
        "10 is sent",
        (
            f"{told(payment)}; the customer is charged {10000 - node.balance()}; at the hub the peer took "
            f"{hold(net.main_hub, node, other)['captured']}, on a bound of {lane(node, other.name)['bound']}, with a loss of {lane(node, other.name)['loss']}"
        ),
    )


run(case)
