"""A peer makes a node's books show equity that is not there, of any size, and the operator's withdrawal of it is paid.

The peer is paid 2,000 through a lane with a hold limit of 100, and captures nothing. It says that the lane is closed, and
releases the whole hold. The node shows the 2,000 as its own, but still owes them: once the peer says that the lane is
open, the node funds them again, by then out of its customers' money. With --control the peer captures as it goes.
"""

import time
from decimal import Decimal

from neighbour import CAPTURE, RELEASE, USD, hold, lane, receive, take_over
from operators import SetupError, need
from wire import CONTROL, run


def case(net):
    node, other = net.line(2, hold="100 USD")
    hub, (odd, peer) = net.main_hub, take_over(net, other, node)
    receive(odd, peer)
    paid = node.pay(other.address, "2000", 30, mode="auto")
    if not paid.complete:
        raise SetupError(f"the payment: {paid}")
    time.sleep(1)
    if CONTROL:
        odd.order(CAPTURE, node, 2000)
    odd.agree(peer, False)
    time.sleep(0.5)
    held = hold(hub, node, other)
    odd.order(RELEASE, node, held["funded"] - held["captured"])
    time.sleep(3)
    shown, exposure = node.get("/v1/books")[0], lane(node, other.name)["exposure"]
    status, _ = node.api("POST", f"/v1/capital/{USD}/withdrawals", {"key": "dividend", "amount": "2000"})
    time.sleep(2)
    odd.agree(peer)
    need("a top-up", lambda: lane(node, other.name)["sendable"] > 0)
    again = hold(hub, node, other)
    odd.order(CAPTURE, node, 2000)
    time.sleep(1)
    books = node.get("/v1/books")[0]
    return (
        Decimal(books["unbacked"]) == 0 and Decimal(shown["equity"]) == 0,
        "equity 0, the withdrawal refused and nothing unbacked",
        (
            f"equity {shown['equity']} (reconciled: {shown['reconciled']}) with an exposure of {exposure}; withdrawing 2000 got {status}; "
            f"the node then funded {again['funded'] - held['funded']} more, on a bound of {lane(node, other.name)['bound']}; "
            f"customers are owed {books['owed_to_customers']}, of which {books['unbacked']} unbacked"
        ),
    )


run(case)
