"""A node withdraws what it has charged a customer for a packet whose Fulfill came late, before the peer has captured it.

The peer is of the last release, and cannot reach the hub. Its mirrors pause as it counts the packet. With --control the peer reaches the hub.
"""

import signal
import time

from late_capture import withdraw_after
from operators import Node
from wire import pay, run


def lose_answer(node: Node, peer: Node, order: dict) -> None:
    for mirror in peer.mirrors:
        mirror.send_signal(signal.SIGSTOP)
    pay(node, order, 0)
    time.sleep(20)  # Longer than the extra time that a slow commit gets.
    for mirror in peer.mirrors:
        mirror.send_signal(signal.SIGCONT)


run(lambda net: withdraw_after(net, lose_answer))
