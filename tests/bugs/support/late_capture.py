"""A node with 50 of its own, whose peer is of the last release and reaches the hub only with --control."""

import time
from collections.abc import Callable
from decimal import Decimal

from journal_rig import Proxy
from operators import HOST, Network, Node, SetupError, link, need
from programs import PREVIOUS_RELEASE
from wire import CONTROL, pay


def beside_old_peer(net: Network) -> tuple[Node, Node, Proxy]:
    """The node, its peer, and the peer's line to the hub."""
    new, net.binary = net.binary, PREVIOUS_RELEASE
    hub = net.hub("york", "USD:2")
    peer, line = net.node("peer", hub, "1000 USD"), Proxy(net, hub.port)
    peer.replace_address(f"{HOST}:{hub.port}", f"{HOST}:{line.port}")
    peer.restart()
    node = net.node("node", hub, "1000 USD")
    hub.must("ledger", "deposit", node.invite, "50", "USD")
    link(node, peer, "500 USD")
    net.binary = new
    node.restart()
    need("a payment", lambda: node.pay(peer.address, "1").complete)
    return node, peer, line


def withdraw_after(
    net: Network, lose_answer: Callable[[Node, Node, dict], None], patience: float = 20, is_lost: bool = True
) -> tuple[bool, str, str]:
    """`lose_answer` has the node begin the order, so that the peer counts it. The node does not, if it `is_lost`."""
    node, peer, line = beside_old_peer(net)
    line.is_cut = not CONTROL
    order = {"key": "k", "to": peer.address, "amount": "100", "mode": "whole", "timeout_s": 30}
    lose_answer(node, peer, order)
    need("the payment", lambda: pay(node, order, 1)["state"] == "complete", patience)
    if is_lost and Decimal(node.lane(peer)["counters"]["owed"]) > 1:
        raise SetupError("the Fulfill was counted")
    time.sleep(3)
    is_paid = node.run("withdraw", "150", "USD", "--key", "dividend").code == 0
    line.is_cut = False

    def shows_capture() -> bool:
        lane = node.lane(peer)
        return Decimal(lane["counters"]["hold_out"]["captured"]) == 101 and Decimal(lane["loss"]) == 100 * is_lost

    need("the capture, as a loss only if the Fulfill was lost", shows_capture, 40)
    unbacked = Decimal(node.get("/v1/books")[0]["unbacked"])
    saw = f"a withdrawal of 150 was {'paid' if is_paid else 'refused'}, and {unbacked} is unbacked"
    return unbacked == 0, "a node with 50 of its own to keep its customers backed", saw
