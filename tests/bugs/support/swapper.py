"""A maker's neighbour that swaps dollars for euros through it, to itself."""

import os
from decimal import Decimal

from neighbour import FUND, USD, Member, fulfill_frame, lane, on_prepare, units
from operators import Feed, Network, Node, need
from rawlink import Peer, blob, listed, raw

EUR = "EUR@york"


def maker_with(net: Network, own: str, depth: str, loss_budget: str, limits: tuple[str, str]) -> tuple[Node, Feed]:
    """Its customer has 10,000 of each asset. `limits` are its position limits in dollars and in euros."""
    hub = net.hub("york", "USD:2", "EUR:2")
    maker = net.node("maker", hub, "10000 USD", "10000 EUR")
    for asset in ("USD", "EUR"):
        hub.must("ledger", "deposit", maker.invite, own, asset)
    feed = Feed(maker, '{"EUR": "1.00"}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": depth, "loss_budget": loss_budget}
    maker.put("/v1/maker", terms | {"position_limits": dict(zip(("USD", "EUR"), limits))})
    return maker, feed


class Swapper:
    def __init__(self, net: Network, maker: Node) -> None:
        self._hub, self._maker = net.hubs[0], maker
        self.member = Member(self._hub, money="1000")
        # How many times its value it says that it has counted of each bundle. At zero it rejects them.
        self.counts = 1
        limits = {"hold": "1000", "cap": "600", "largest_packet": "600"}
        maker.put("/v1/peers/odd", {"key": self.member.key, "lanes": {USD: limits, EUR: limits}})
        self.member.order(FUND, maker, 1000)

    def connect(self, dollars: int = 900, euros: int = 900) -> None:
        """Waits for more than this much credit."""
        peer = self._peer = Peer(self._maker, self.member.secret)
        peer.send(b"\x09" + listed([blob(it) + blob(raw(self._hub.key)) for it in (USD, EUR)]))
        on_prepare(peer, lambda it: peer.send(self._answer(it.id, it.value, it.parts[0][2])))
        need(
            "credit", lambda: lane(self._maker, "odd", USD)["receivable"] > dollars and self.euros()["sendable"] > euros
        )

    def _answer(self, bundle: bytes, value: int, preimage: bytes) -> bytes:
        if not self.counts:
            return b"\4" + bundle + b"\0F99\0\0\0"
        return fulfill_frame(bundle, value * self.counts, [(preimage, b"")])

    def swap(self, amount: str, resent: bool = False) -> bytes:
        preimage, flags = os.urandom(32), b"\1\0" if resent else b"\0\0"
        parts = [(units(amount), preimage, preimage)]
        self._peer.send(self._peer.prepare(USD, [(self.member.key, EUR)], "g.self", parts, flags=flags))
        return self._peer.answers.get(timeout=20)

    def euros(self) -> dict[str, Decimal]:
        """The maker's lane to it."""
        return lane(self._maker, "odd", EUR)
