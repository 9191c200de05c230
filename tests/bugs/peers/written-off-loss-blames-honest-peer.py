"""A restart that loses nothing blames an honest peer for a theft that the operator has already written off.

c takes 300 too much from b's hold, and b writes that off. Later a pays c through b, and b is killed and started with nothing in flight. With --control c takes nothing.
"""

import time

from neighbour import CAPTURE, lane, receive, take_over
from operators import Network, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    member, peer = take_over(net, c, b)
    receive(member, peer)
    if not CONTROL:
        member.order(CAPTURE, b, 300)
        need("the loss", lambda: lane(b, "c")["loss"] == 300, 30)
        b.must("peer", "write-off", "c", "300", "USD")
    order = {"key": "rent", "to": c.address, "amount": "200", "minimum": "190"}
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("the payment to be relayed", lambda: lane(b, "a")["earned"] == 200)
    time.sleep(1)
    b.restart()
    member.link(b)
    time.sleep(24)
    ours, theirs = lane(b, "a"), lane(b, "c")
    return (
        ours["loss"] == 0,
        "a restart that loses nothing blames nobody",
        f"b shows a loss of {ours['loss']} on a's lane, and of {theirs['loss']} on c's",
    )


run(case)
