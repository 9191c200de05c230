"""A node withdraws what it has charged a customer for a packet that was in flight at its crash, before the peer has captured it.

The peer is of the last release, and cannot reach the hub. The node is down for 50 s. With --control the peer reaches the hub.
"""

import signal
import time

from late_capture import withdraw_after
from operators import Node, need
from wire import pay, run


def lose_answer(node: Node, peer: Node, order: dict) -> None:
    peer.process.send_signal(signal.SIGSTOP)  # Only to hold the packet in flight for a moment.
    pay(node, order, 0)
    need("the packet to leave", lambda: node.lane(peer)["flying_out"]["value"] != "0.00", 2)
    time.sleep(0.1)
    node.stop()
    peer.process.send_signal(signal.SIGCONT)
    time.sleep(50)
    node.start()


run(lambda net: withdraw_after(net, lose_answer, patience=40, is_lost=False))
