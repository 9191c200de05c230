"""Checks of customers' and nodes' money against the hubs' statements."""

from collections import Counter
from collections.abc import Iterable, Iterator
from decimal import Decimal

from evidence import ZERO, Evidence, decimals
from plan import (
    ACCOUNT,
    CENT,
    LOSS_BUDGET,
    METHODS,
    NOBODY,
    POSITION_LIMIT,
    USD_PRICE,
    Node,
    asset_of,
    hub_of,
)
from record import Event


def _total(rows: Iterable[Event], field: str = "amount") -> Decimal:
    return sum((Decimal(row[field]) for row in rows), ZERO)


def _deposits(evidence: Evidence, node: Node, method: str, memo: str = ACCOUNT) -> list[Event]:
    return [p for p in evidence.postings(node.key.public, method) if p["memo"] == memo]


def _deposits_asked(evidence: Evidence, node: Node, method: str, memo: str) -> list[Event]:
    bodies = [case.body for case in evidence.cases_of("deposit") if case.node is node]
    return [body for body in bodies if (body["method"], body["memo"]) == (method, memo)]


def _payouts(evidence: Evidence, node: Node, method: str) -> list[Event]:
    return [p for p in evidence.postings(node.wallet.public, method) if p["from"]]


def _balance(evidence: Evidence, node: Node, method: str) -> Decimal:
    rows = [r for r in evidence.books[node.name]["balances"] if r["method"] == method]
    return _total(rows, "balance") - _total(rows, "overdrawn")


def _accounts(evidence: Evidence) -> Iterator[tuple[Node, str]]:
    return ((node, method) for node in evidence.plan.honest for method in METHODS)


def _mismatch(ours: Iterable[Event], theirs: Iterable[Event]) -> dict[str, int]:
    """How many more times each amount is in `theirs` than in `ours`."""
    counts = Counter(Decimal(row["amount"]) for row in theirs)
    counts.subtract(Decimal(row["amount"]) for row in ours)
    return {str(amount): count for amount, count in counts.items() if count}


def a_deposit_is_credited_once(evidence: Evidence) -> Iterator[str]:
    for node, method in _accounts(evidence):
        asked = _deposits_asked(evidence, node, method, ACCOUNT)
        credits = [c for c in evidence.history(node.name, "credit") if c["method"] == method]
        for where, rows in (
            ("hub", _deposits(evidence, node, method)),
            ("node", credits),
        ):
            if wrong := _mismatch(asked, rows):
                yield f"deposits of {method} for {node.name}: the {where} is out by {wrong}"


def a_deposit_for_nobody_goes_back_once(evidence: Evidence) -> Iterator[str]:
    """The hub's operator sent each. Refunds may be added up, but never split."""
    for node, method in _accounts(evidence):
        asked = _deposits_asked(evidence, node, method, NOBODY)
        if wrong := _mismatch(asked, _deposits(evidence, node, method, NOBODY)):
            yield f"deposits of {method} for nobody at {node.name}: the hub is out by {wrong}"
        lines = evidence.postings(node.key.public, method)
        refunds = [line for line in lines if line["to"] == evidence.plan.operator.public]
        if _total(refunds) != _total(asked) or len(refunds) > len(asked):
            yield f"refunds of {method} by {node.name} are out by {_mismatch(asked, refunds)}"
        if any(refund["memo"] for refund in refunds):
            yield f"a refund of {method} by {node.name} has a memo, so a node could send it back"


def a_payout_is_paid_once(evidence: Evidence) -> Iterator[str]:
    for node, method in _accounts(evidence):
        paid = [
            case.body
            for case in evidence.cases_of("payout")
            if case.node is node and case.body["method"] == method
            if case.result and case.result["state"] == "paid"
        ]
        if wrong := _mismatch(paid, _payouts(evidence, node, method)):
            yield f"payouts of {method} by {node.name}: the hub is out by {wrong}"


def customers_have_what_they_are_due(evidence: Evidence) -> Iterator[str]:
    """Deposits and receipts, less what was said to be sent, are in the wallet or the balance."""
    for node, method in _accounts(evidence):
        sent = [r for c, r in evidence.payments() if (c.node, c.node.home) == (node, method)]
        received = [r for r in evidence.history(node.name, "received") if r["method"] == method]
        due = _total(_deposits(evidence, node, method))
        due += _total(received, "delivered") - _total(sent, "sent")
        has = _total(_payouts(evidence, node, method)) + _balance(evidence, node, method)
        if has != due:
            yield f"the customer of {node.name} has {has} {method}, and is due {due}"
    for name, books in evidence.books.items():
        if _total(books["balances"], "reserved") or _total(books["balances"], "overdrawn"):
            yield f"the customer of {name} ends with {books['balances']}"


def hubs_conserve_money(evidence: Evidence) -> Iterator[str]:
    """Every balance follows from its statement and its holds, so none is made or lost."""
    for method in METHODS:
        ledger = evidence.ledgers[hub_of(method)]
        holds = [(n, decimals(c)) for n, c in ledger["holds"] if n["asset"] == asset_of(method)]
        for owner in ledger["statements"]:
            lines = evidence.postings(owner, method)
            due = _total(line for line in lines if line["to"] == owner)
            due -= _total(line for line in lines if line["from"] == owner)
            due += sum(c["captured"] for n, c in holds if n["payee"] == owner)
            due -= sum(c["funded"] - c["released"] for n, c in holds if n["payer"] == owner)
            if (has := evidence.available(owner, method)) != due:
                yield f"{owner} has {has} {method}, and its statement and holds give {due}"
    for hub, ledger in evidence.ledgers.items():
        for owner, lines in ledger["statements"].items():
            if sorted(line["number"] for line in lines) != list(range(1, len(lines) + 1)):
                yield f"the statement of {owner} at {hub} has a gap"


def _margin(evidence: Evidence, node: Node, method: str) -> Decimal:
    """What a node has gained, were each of its lanes settled for exactly what it counted."""
    lanes = [lane for lane in evidence.books[node.name]["lanes"] if lane["method"] == method]
    customer = _total(_payouts(evidence, node, method)) + _balance(evidence, node, method)
    customer -= _total(_deposits(evidence, node, method))
    return _total(lanes, "earned") - _total(lanes, "owed") - customer


def nodes_lose_only_on_their_lanes(evidence: Evidence) -> Iterator[str]:
    """Every packet that a node owes for was paid for, by a peer or by its customer."""
    for node in evidence.plan.honest:
        margins = {method: _margin(evidence, node, method) for method in METHODS}
        if node.maker:
            result = sum(margins[method] * USD_PRICE[method] for method in METHODS)
            if -result > LOSS_BUDGET + POSITION_LIMIT * len(METHODS):
                yield f"{node.name} lost {-result} dollars by converting"
        elif any(margin < 0 for margin in margins.values()):
            yield f"{node.name} paid for more than it was paid for: {margins}"


def what_is_earned_is_settled(evidence: Evidence) -> Iterator[str]:
    for node in evidence.plan.honest:
        for lane in evidence.books[node.name]["lanes"]:
            captured = evidence.hold(lane["peer"], node.key.public, lane["method"])["captured"]
            if not 0 <= Decimal(lane["earned"]) - captured < CENT:
                peer = evidence.by_key[lane["peer"]].name
                yield (f"{node.name} earned {lane['earned']} {lane['method']} from {peer}, and captured {captured}")
