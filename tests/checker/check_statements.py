"""Checks of what a node reports about the past: statements, its hub's statement, and its income."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal

from check_money import balance, total
from customers import state_of
from evidence import ZERO, Evidence
from plan import ACCOUNTS, CLIENTS, METHODS, TILL, Node, hub_of
from record import Event


def _movements(evidence: Evidence, node: Node, account: str, method: str) -> Counter[Decimal]:
    """What each entry of the history has added to the balance. The old release's receipts have no id, and count as one."""

    def entries(kind: str) -> list[Event]:
        return [e for e in evidence.history(node.name, kind, account) if e.get("method", node.home) == method]

    moved = [Decimal(credit["amount"]) for credit in entries("credit") + entries("fee")]
    moved += [Decimal(receipt["delivered"]) for receipt in entries("received") if receipt["id"]]
    moved.append(total((receipt for receipt in entries("received") if not receipt["id"]), "delivered"))
    moved += [-Decimal(payment["sent"]) for payment in entries("sent")]
    moved += [-Decimal(payout["amount"]) for payout in entries("payout") if state_of(payout) != "returned"]
    return Counter(filter(None, moved))


def a_statement_adds_up(evidence: Evidence) -> Iterator[str]:
    """Line by line and never below zero, with all that the history has. An entry may take several lines."""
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
            parts: dict[object, Decimal] = defaultdict(Decimal)
            for line in statement["lines"]:
                parts[line["kind"], line["reference"]] += Decimal(line["amount"])
            listed, due = Counter(filter(None, parts.values())), _movements(evidence, node, account, method)
            if listed != due and account not in CLIENTS:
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
            gains = sum(Decimal(row[part]) for part in ("customer_fees", "forwarding_fees", "spread", "recovered"))
            if Decimal(row["net_income"]) != gains - Decimal(row["losses"]):
                yield f"the income of {node.name} does not add up: {row}"
