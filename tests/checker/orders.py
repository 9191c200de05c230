"""Draws what customers ask for. An order has an `id`, a `type`, a `node`, an `account` and the `body` that is sent."""

import itertools
import time
from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal

from keys import Key
from machine import Machine
from market import true_prices
from plan import ACCOUNT, BILLER, CAPPED, LEAVER, NOBODY, SCREENED, SECOND, STEADY, STORE, Node, worth
from record import Event

BILLIONTH = Decimal("1e-9")
NO_ACCOUNT = Key("a key that has no account at any hub")
PAYERS = {ACCOUNT: 7, SECOND: 2, LEAVER: 1}
PAYEES = {ACCOUNT: 6, SECOND: 2, CAPPED: 1, LEAVER: 1}
MEMOS = {ACCOUNT: 1, SECOND: 1, CAPPED: 1, LEAVER: 1, NOBODY: 2}


def order_id(node: str, account: str, key: str) -> str:
    return f"{node}/{account}/{key}"


def _ends_at(receiver: Node, payee: str, into: str) -> Event:
    return {"receiver": receiver.name, "payee": payee, "into": into}


def _zipf(nodes: list[Node]) -> dict[Node, float]:
    total = sum(1 / rank for rank in range(1, len(nodes) + 1))
    return {node: 1 / rank / total for rank, node in enumerate(nodes, 1)}


class Orders:
    def __init__(self, machine: Machine) -> None:
        self._machine, self._seed = machine, machine.plan.seed
        self._rng = machine.draws("orders")
        # Each account counts by itself, so all of them use the same keys.
        self._numbers: dict[tuple[Node, str], Iterator[int]] = defaultdict(itertools.count)
        nodes = machine.plan.nodes
        ranked = sorted(nodes, key=lambda node: node.key.public)
        self._senders = {n: p for n, p in _zipf(ranked).items() if n in machine.nodes}
        self._receivers = _zipf(sorted(nodes, key=lambda node: node.key.node_id))
        self.share = sum(self._senders.values())

    def _pick(self, weights: dict[Node, float]) -> Node:
        return self._rng.choices(list(weights), list(weights.values()))[0]

    def _dollars(self, least: float, most: float) -> float:
        return float(least * (most / least) ** self._rng.random())

    def _account(self, node: Node, weights: dict[str, int]) -> str:
        if node.hostile:
            return ACCOUNT
        return self._rng.choices(list(weights), list(weights.values()))[0]

    def draw(self) -> list[Event]:
        """One order, or the payments of one batch."""
        node, kind = self._pick(self._senders), self._rng.random()
        account = self._account(node, PAYERS)
        if kind < 0.025:
            return [self.deposit(node, self._account(node, MEMOS))]
        if kind < 0.06:
            to = NO_ACCOUNT if self._rng.random() < 0.1 else node.wallet
            amount = worth(self._dollars(1, 200), node.home)
            return [self.payout(node, account, amount, node.home, to)]
        if kind < 0.1 and not node.hostile:
            return [self.payout_to_a_node(node, account, self._account(node, MEMOS))]
        lines = self._rng.randint(2, 12) if kind > 0.93 else 1
        return [self._payment(node, account) for _ in range(lines)]

    def _order(self, kind: str, node: Node, account: str, body: Event) -> Event:
        key = f"{self._machine.life}-{next(self._numbers[node, account])}"
        return {
            "id": order_id(node.name, account, key),
            "type": kind,
            "node": node.name,
            "account": account,
            "body": {"key": key, **body},
        }

    def deposit(self, node: Node, memo: str) -> Event:
        amount = worth(self._dollars(1, 40 if memo == CAPPED else 500), node.home)
        return self._order("deposit", node, memo, {"amount": amount, "method": node.home, "memo": memo})

    def payout(self, node: Node, account: str, amount: Decimal, method: str, to: Key) -> Event:
        body = {"amount": amount, "method": method, "to": to.public}
        return self._order("payout", node, account, body)

    def payout_to_a_node(self, node: Node, account: str, memo: str) -> Event:
        others = [other for other in self._machine.plan.honest if other is not node and node.home in other.methods]
        amount = worth(self._dollars(1, 100), node.home)
        order = self.payout(node, account, amount, node.home, self._rng.choice(others).key)
        order["body"]["memo"] = memo
        return order

    def probe(self, node: Node, receiver: Node) -> Event:
        """An easy payment, which must arrive once every fault has ended."""
        order = self._to(node, ACCOUNT, receiver, ACCOUNT, receiver.home, worth(1, node.home))
        order["body"]["minimum"] = worth(0.9, receiver.home)
        return order | {"probe": True}

    def outside(self, receiver: Node, payee: str, way: Event) -> Event:
        """A payment over STREAM, which has no memo. `way` has its `to`, and a secret unless that is a URL."""
        node, dollars = self._rng.choice(self._machine.honest), self._dollars(1, 300)
        body = way | {
            "amount": worth(dollars, node.home),
            "minimum": worth(dollars * 0.95, receiver.home),
            "mode": "streamed",
            "packet": worth(dollars / self._rng.randint(1, 20), node.home),
            "timeout_s": self._rng.choice([3, 8]),
        }
        return self._order("payment", node, ACCOUNT, body) | _ends_at(receiver, payee, receiver.home)

    def chip_in(self, receiver: Node, invoice: Event, dollars: float) -> Event:
        """Pays an invoice's URL a part, or all that is still due."""
        node, is_part = self._rng.choice(self._machine.honest), self._rng.random() < 0.5
        dollars *= self._rng.uniform(0.2, 0.6) if is_part else 1.1
        body = {"to": invoice["url"], "amount": worth(dollars, node.home), "mode": "auto", "timeout_s": 3}
        body |= {"minimum": worth(dollars * 0.95, receiver.home)} if is_part else {}
        facts = {"invoice": invoice["id"], "pays_what_is_due": not is_part}
        return self._order("payment", node, ACCOUNT, body) | _ends_at(receiver, STORE, receiver.home) | facts

    def to_be_screened(self, receiver: Node) -> Event:
        node, dollars = self._rng.choice(self._machine.honest), self._dollars(1, 600)
        order = self._to(node, ACCOUNT, receiver, SCREENED, receiver.home, worth(dollars, node.home))
        order["body"] |= {"mode": "auto", "refundable": True, "payer": {"name": f"<{order['id']}>"}, "timeout_s": 3}
        return order

    def settle(self, receiver: Node, invoice: Event, dollars: float) -> Event:
        node, account = self._rng.choice(self._machine.honest), self._rng.choice(STEADY)
        order = self._to(node, account, receiver, BILLER, receiver.home, worth(dollars * 1.1, node.home))
        order["body"] |= {"invoice": invoice["id"], "deliver": invoice["amount"], "timeout_s": 3}
        return order

    def _to(self, node: Node, account: str, receiver: Node, payee: str, into: str, amount: Decimal) -> Event:
        to = receiver.address(payee) if into == receiver.home else into
        order = self._order("payment", node, account, {"to": to, "amount": amount})
        # The memo ties the receiver's receipt to the payment.
        order["body"]["memo"] = order["id"]
        return order | _ends_at(receiver, payee, into)

    def _payment(self, node: Node, account: str) -> Event:
        rng = self._rng
        receiver = self._pick(self._receivers)
        payee, into = self._account(receiver, PAYEES), receiver.home
        if (receiver, payee) == (node, account):
            if len(node.methods) > 1:
                into = rng.choice(node.methods[1:])
            else:
                payee = next(name for name in STEADY if name != account)
        dollars, terms = self._size(node)
        amount = worth(10_000_000 if rng.random() < 0.005 else dollars, node.home)
        order = self._to(node, account, receiver, payee, into, amount)
        order["body"] |= terms | self._minimum(amount, node.home, into) | {"timeout_s": rng.choice([1, 3, 8])}
        return order

    def _size(self, node: Node) -> tuple[float, Event]:
        """A payment's dollars and its mode. The largest are over every lane's cap and hold."""
        kind = self._rng.random()
        if kind < 0.25:
            dollars = self._dollars(1, 400)
            return dollars, {"mode": "streamed", "packet": worth(dollars / self._rng.randint(2, 40), node.home)}
        if kind < 0.3:
            return self._dollars(300, 3_000), {"mode": "auto"}
        return self._dollars(0.05, 120), {"mode": "auto"} if kind < 0.55 else {}

    def _minimum(self, amount: Decimal, source: str, into: str) -> Event:
        """A slippage, or a stated minimum that is easy or lies close to what can be had."""
        kind = self._rng.random()
        if kind < 0.3:
            return {"slippage_ppm": self._rng.choice([0, 1_000, 10_000])}
        prices = true_prices(self._seed, time.time())
        share = self._rng.uniform(0.997, 1.0002) if kind < 0.6 else 0.97
        minimum = amount * prices[source] / prices[into] * Decimal(share)
        return {"minimum": minimum.quantize(BILLIONTH)}
