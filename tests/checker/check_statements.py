"""Checks of what a node reports about the past: statements, its hub's statement, and its income."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal

from check_money import balance, total
from customers import state_of
from evidence import ZERO, Evidence
from plan import ACCOUNTS, CLIENTS, METHODS, TILL, Node, hub_of
from record import Event

# Its kind, reference and amount.
Line = tuple[str, str, Decimal]


def _due(evidence: Evidence, node: Node, account: str, method: str) -> Counter[Line]:
    """The lines that the history calls for."""

    def entries(kind: str) -> list[Event]:
        found = (entry.get("order", {}) | entry for entry in evidence.history(node.name, kind, account))
        return [entry for entry in found if entry.get("method", node.home) == method]

    due = [(kind, it["key"], Decimal(it["amount"])) for kind in ("credit", "fee", "return") for it in entries(kind)]
    due += [("received", it["id"], Decimal(it["delivered"])) for it in entries("received")]
    due += [("sent", payment["key"], -Decimal(payment["sent"])) for payment in entries("sent")]
    for payout in entries("payout"):
        signs = (-1, 1) if state_of(payout) == "returned" else (-1,)
        due += [("payout", payout["key"], sign * Decimal(payout["amount"])) for sign in signs]
    return Counter(line for line in due if line[2])


def _listed(lines: list[Event]) -> Counter[Line]:
    """Only a receipt comes in pieces."""
    pieces: dict[str, Decimal] = defaultdict(Decimal)
    listed: Counter[Line] = Counter()
    for line in lines:
        if line["kind"] == "received" and Decimal(line["amount"]) > 0:
            pieces[line["reference"]] += Decimal(line["amount"])
        else:
            listed[line["kind"], line["reference"], Decimal(line["amount"])] += 1
    return listed + Counter(("received", *receipt) for receipt in pieces.items())


def a_statement_adds_up(evidence: Evidence) -> Iterator[str]:
    """Line by line and never below zero, with all that the history has."""
    for node, account in ((node, account) for node in evidence.plan.honest for account in ACCOUNTS):
        for method, statement in evidence.account(node.name, account)["statements"].items():
            label, running = f"the {method} statement of {account} at {node.name}", ZERO
            for line in reversed(statement["lines"]):
                if not 0 <= Decimal(line["balance"]) == (running := running + Decimal(line["amount"])):
                    yield f"{label} comes to {running} at {line}"
                    break
            ends = Decimal(statement["opening"]), Decimal(statement["closing"]), total(statement["lines"])
            if ends != (ZERO, *[has := balance(evidence, node, method, account)] * 2):
                yield f"{label} has the opening, closing and sum {ends}, and the balance is {has}"
            has_packets = account in CLIENTS and method == node.home
            listed = _listed([line for line in statement["lines"] if not (has_packets and line["kind"] == "packets")])
            if listed != (due := _due(evidence, node, account, method)):
                yield f"{label} lacks {list(due - listed)[:3]}, and has extra {list(listed - due)[:3]}"


def a_node_shows_its_hubs_own_statement(evidence: Evidence) -> Iterator[str]:
    for node in evidence.plan.honest:
        for hub in set(map(hub_of, node.methods)):
            lines = evidence.books[node.name]["hub_statements"][hub]
            shown = [(line["number"], Decimal(line["amount"]), line["memo"]) for line in lines]
            due = [
                (line["number"], line["amount"] * (1 if line["to"] == node.key.public else -1), line["memo"])
                for method in METHODS
                if hub_of(method) == hub
                for line in evidence.postings(node.key.public, method)
            ]
            if shown != sorted(due):
                yield f"{node.name} shows another statement than {hub} does"


def income_has_every_fee(evidence: Evidence) -> Iterator[str]:
    for node in evidence.plan.honest:
        rows = evidence.books[node.name]["income"]
        if (shown := total(rows, "customer_fees")) != (fees := total(evidence.history(node.name, "fee", TILL))):
            yield f"{node.name} shows {shown} of customers' fees, and collected {fees}"
        for row in rows:
            parts = ("customer_fees", "forwarding_fees", "surplus", "spread", "recovered")
            gains = sum(Decimal(row[part]) for part in parts)
            if Decimal(row["net_income"]) != gains + Decimal(row["underwriting"]) - Decimal(row["losses"]):
                yield f"the income of {node.name} does not add up: {row}"
