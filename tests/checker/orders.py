"""Draws what customers ask for. An order has a `type`, a `node` and the `body` that is sent."""

import itertools
import time
from decimal import Decimal

from keys import Key
from machine import Machine
from market import true_prices
from plan import ACCOUNT, NOBODY, Node, worth
from record import Event

BILLIONTH = Decimal("1e-9")
NO_ACCOUNT = Key("a key that has no account at any hub")


def _zipf(nodes: list[Node]) -> dict[Node, float]:
    total = sum(1 / rank for rank in range(1, len(nodes) + 1))
    return {node: 1 / rank / total for rank, node in enumerate(nodes, 1)}


class Orders:
    def __init__(self, machine: Machine) -> None:
        self._seed = machine.plan.seed
        self._rng = machine.draws("orders")
        self._keys = (f"{machine.life}-{number}" for number in itertools.count())
        nodes = machine.plan.nodes
        ranked = sorted(nodes, key=lambda node: node.key.public)
        self._senders = {n: p for n, p in _zipf(ranked).items() if n in machine.nodes}
        self._receivers = _zipf(sorted(nodes, key=lambda node: node.key.node_id))
        self.share = sum(self._senders.values())

    def _pick(self, weights: dict[Node, float]) -> Node:
        return self._rng.choices(list(weights), list(weights.values()))[0]

    def _dollars(self, least: float, most: float) -> float:
        return float(least * (most / least) ** self._rng.random())

    def draw(self) -> list[Event]:
        """One order, or the payments of one batch."""
        node, kind = self._pick(self._senders), self._rng.random()
        if kind < 0.01:
            return [self.deposit(node, ACCOUNT)]
        if kind > 0.99:
            return [self.deposit(node, NOBODY)]
        if kind < 0.05:
            to = NO_ACCOUNT if self._rng.random() < 0.1 else node.wallet
            amount = worth(self._dollars(1, 200), node.home)
            return [self.payout(node, amount, node.home, to)]
        lines = self._rng.randint(2, 12) if kind < 0.12 else 1
        return [self._payment(node) for _ in range(lines)]

    def _order(self, kind: str, node: Node, body: Event) -> Event:
        return {
            "type": kind,
            "node": node.name,
            "body": {"key": next(self._keys), **body},
        }

    def deposit(self, node: Node, memo: str) -> Event:
        amount = worth(self._dollars(1, 500), node.home)
        return self._order("deposit", node, {"amount": amount, "method": node.home, "memo": memo})

    def payout(self, node: Node, amount: Decimal, method: str, to: Key) -> Event:
        body = {"amount": amount, "method": method, "to": to.public}
        return self._order("payout", node, body)

    def probe(self, node: Node, receiver: Node) -> Event:
        """An easy payment, which must arrive once every fault has ended."""
        order = self._to(node, receiver, receiver.home, worth(1, node.home))
        order["body"]["minimum"] = worth(0.9, receiver.home)
        return order | {"probe": True}

    def _to(self, node: Node, receiver: Node, into: str, amount: Decimal) -> Event:
        to = into if receiver is node else receiver.address(ACCOUNT)
        order = self._order("payment", node, {"to": to, "amount": amount})
        # The memo ties the receiver's receipt to the payment.
        order["body"]["memo"] = order["body"]["key"]
        return order | {"receiver": receiver.name, "into": into}

    def _payment(self, node: Node) -> Event:
        rng = self._rng
        receiver = self._pick(self._receivers)
        while receiver is node and len(node.methods) == 1:
            receiver = self._pick(self._receivers)
        into = rng.choice(node.methods[1:]) if receiver is node else receiver.home
        streamed = rng.random() < 0.3
        dollars = self._dollars(1, 400) if streamed else self._dollars(0.05, 120)
        if rng.random() < 0.005:
            dollars = 10_000_000
        amount = worth(dollars, node.home)
        order = self._to(node, receiver, into, amount)
        order["body"] |= self._minimum(amount, node.home, into)
        order["body"]["timeout_s"] = rng.choice([1, 3, 8])
        if streamed:
            packet = worth(dollars / rng.randint(2, 40), node.home)
            order["body"] |= {"mode": "streamed", "packet": packet}
        return order

    def _minimum(self, amount: Decimal, source: str, into: str) -> Event:
        """A slippage, or a stated minimum that is easy or lies close to what can be had."""
        kind = self._rng.random()
        if kind < 0.3:
            return {"slippage_ppm": self._rng.choice([0, 1_000, 10_000])}
        prices = true_prices(self._seed, time.time())
        share = self._rng.uniform(0.997, 1.0002) if kind < 0.6 else 0.97
        minimum = amount * prices[source] / prices[into] * Decimal(share)
        return {"minimum": minimum.quantize(BILLIONTH)}
