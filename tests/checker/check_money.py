"""Checks of customers' and nodes' money against the hubs' statements."""

from collections import Counter
from collections.abc import Iterable, Iterator
from decimal import Decimal

from evidence import ZERO, Case, Evidence, decimals
from market import LARGEST_JUMP_PPM, MOVING
from plan import (
    ACCOUNTS,
    BILLER,
    CENT,
    CLIENTS,
    FIRM,
    METHODS,
    STEADY,
    USD_PRICE,
    Node,
    asset_of,
    hub_of,
)
from record import Event


def total(rows: Iterable[Event], field: str = "amount") -> Decimal:
    return sum((Decimal(row[field]) for row in rows), ZERO)


def balance(evidence: Evidence, node: Node, method: str, account: str) -> Decimal:
    rows = [r for r in evidence.account(node.name, account)["balances"] if r["method"] == method]
    return total(rows, "balance") - total(rows, "overdrawn")


def _methods(evidence: Evidence) -> Iterator[tuple[Node, str]]:
    return ((node, method) for node in evidence.plan.honest for method in METHODS)


def _tally(rows: Iterable[Event]) -> Counter[tuple[Decimal, str | None]]:
    return Counter((Decimal(row["amount"]), row.get("memo")) for row in rows)


def _mismatch(ours: Iterable[Event], theirs: Iterable[Event]) -> dict[str, int]:
    """How many more times each amount and memo is in `theirs` than in `ours`."""
    counts = _tally(theirs)
    counts.subtract(_tally(ours))
    return {f"{amount} for {memo}": count for (amount, memo), count in counts.items() if count}


def _orders(evidence: Evidence, kind: str, node: Node, method: str) -> list[Case]:
    return [case for case in evidence.cases_of(kind) if case.node is node and case.body["method"] == method]


def _credits(evidence: Evidence, node: Node, method: str, account: str) -> list[Event]:
    return [credit for credit in evidence.history(node.name, "credit", account) if credit["method"] == method]


def _arrivals(evidence: Evidence, node: Node, method: str) -> list[Event]:
    """What the hub says came in with a memo. Each has the `key` of its credit, and whether one was `made`."""
    made = {credit["key"] for account in ACCOUNTS for credit in _credits(evidence, node, method, account)}
    lines = [line for line in evidence.postings(node.key.public, method) if line["to"] == node.key.public]
    keyed = (line | {"key": f"{hub_of(method)}/{line['number']}"} for line in lines if line["memo"])
    return [line | {"made": line["key"] in made} for line in keyed]


def _paid_out(evidence: Evidence, node: Node, method: str) -> list[Case]:
    return [case for case in _orders(evidence, "payout", node, method) if case.last_state == "paid"]


def moved_by_packets(evidence: Evidence, node: Node, account: str) -> Decimal:
    """What a client's own ILP packets have added to its account. They have no entries in its history."""
    paid_out = total(case.body for case in _paid_out(evidence, node, node.home) if case.order["account"] == account)
    return balance(evidence, node, node.home, account) + paid_out - total(_credits(evidence, node, node.home, account))


def a_deposit_is_credited_once(evidence: Evidence) -> Iterator[str]:
    """Each credit is one line of the hub's statement, and goes to the account that the line names."""
    for node, method in _methods(evidence):
        arrivals = _arrivals(evidence, node, method)
        asked = [case.body for case in _orders(evidence, "deposit", node, method)]
        if wrong := _mismatch(asked, (line for line in arrivals if line["from"] == evidence.plan.operator.public)):
            yield f"deposits of {method} at {node.name}: the hub is out by {wrong}"
        for account in ACCOUNTS:
            lines = [line for line in arrivals if line["memo"] == account and (line["made"] or account in STEADY)]
            due = Counter((line["key"], line["amount"]) for line in lines)
            made = Counter((c["key"], Decimal(c["amount"])) for c in _credits(evidence, node, method, account))
            if due != made:
                yield f"{account} at {node.name} lacks the credits {list(due - made)}, and has extra {list(made - due)}"


def the_deposit_command_tells_the_truth(evidence: Evidence) -> Iterator[str]:
    for node, method in _methods(evidence):
        lines = [line for line in _arrivals(evidence, node, method) if line["from"] == evidence.plan.operator.public]
        cases = _orders(evidence, "deposit", node, method)
        for state, made in (("credited", True), ("returned", False)):
            told = _tally(case.body for case in cases if any(e["answer"]["state"] == state for e in case.accepted))
            if wrong := told - _tally(line for line in lines if line["made"] == made):
                yield f"deposits of {method} at {node.name} were said to be {state}, and were not: {list(wrong)}"


def what_is_not_credited_goes_back_once(evidence: Evidence) -> Iterator[str]:
    """It was for no account, a closed one or a full one. Refunds may be added up, but never split."""
    senders = [evidence.plan.operator, *(node.key for node in evidence.plan.honest)]
    for node, method in _methods(evidence):
        due = [line for line in _arrivals(evidence, node, method) if not line["made"]]
        lines = evidence.postings(node.key.public, method)
        out = [line for line in lines if line["from"] == node.key.public and not line["memo"]]
        for sender in senders:
            owed = [line for line in due if line["from"] == sender.public]
            refunds = [line for line in out if line["to"] == sender.public]
            if total(refunds) != total(owed) or len(refunds) > len(owed):
                yield f"{node.name} owed '{sender.label}' {total(owed)} {method}, and sent back {total(refunds)}"


def a_payout_is_paid_once(evidence: Evidence) -> Iterator[str]:
    for node, method in _methods(evidence):
        paid = [case.body for case in _paid_out(evidence, node, method) if "memo" not in case.body]
        lines = [line for line in evidence.postings(node.wallet.public, method) if line["from"]]
        if wrong := _mismatch(paid, lines):
            yield f"payouts of {method} by {node.name}: the hub is out by {wrong}"


def a_payout_with_a_memo_is_credited_or_returned(evidence: Evidence) -> Iterator[str]:
    """It ends as paid just if the other node credited it, and as returned just if that sent it back."""
    for node, method in _methods(evidence):
        arrivals = _arrivals(evidence, node, method)
        for payer in evidence.plan.honest:
            cases = [case for case in _orders(evidence, "payout", payer, method) if case.body["to"] == node.key.public]
            for state, made in (("paid", True), ("returned", False)):
                told = [case.body for case in cases if case.last_state == state]
                lines = [line for line in arrivals if line["from"] == payer.key.public and line["made"] == made]
                if wrong := _mismatch(told, lines):
                    yield f"payouts of {method} from {payer.name} to {node.name} that are {state} are out by {wrong}"


def customers_have_what_they_are_due(evidence: Evidence) -> Iterator[str]:
    """Each account's credits, fees, returns and receipts, less what it has sent, are paid out or in its balance."""
    for node, method in _methods(evidence):
        payments = [(case, result) for case, result in evidence.payments() if (case.node, node.home) == (node, method)]
        for account in ACCOUNTS:
            sent = [result for case, result in payments if case.order["account"] == account]
            if account in (BILLER, FIRM) and method == node.home:
                sent = evidence.history(node.name, "sent", account)
            gains = [it for kind in ("fee", "return") for it in evidence.history(node.name, kind, account)]
            received = [r for r in evidence.history(node.name, "received", account) if r["method"] == method]
            due = total(_credits(evidence, node, method, account)) + total(it for it in gains if it["method"] == method)
            due += total(received, "delivered") - total(sent, "sent")
            if account in CLIENTS and method == node.home:
                # Packets have no entries. The checks of Interledger hold these lines' sum to the client's own record.
                lines = evidence.account(node.name, account)["statements"][method]["lines"]
                due += total(line for line in lines if line["kind"] == "packets")
            has = total(case.body for case in _paid_out(evidence, node, method) if case.order["account"] == account)
            if (has := has + balance(evidence, node, method, account)) != due:
                yield f"{account} at {node.name} has {has} {method}, and is due {due}"
    for name, account in evidence.accounts():
        balances = evidence.account(name, account)["balances"]
        if total(balances, "reserved") or total(balances, "overdrawn"):
            yield f"{account} at {name} ends with {balances}"


def hubs_conserve_money(evidence: Evidence) -> Iterator[str]:
    """Every balance follows from its statement and its holds, so none is made or lost."""
    for method in METHODS:
        ledger = evidence.ledgers[hub_of(method)]
        holds = [(n, decimals(c)) for n, c in ledger["holds"] if n["asset"] == asset_of(method)]
        for owner in ledger["statements"]:
            lines = evidence.postings(owner, method)
            due = total(line for line in lines if line["to"] == owner)
            due -= total(line for line in lines if line["from"] == owner)
            due += sum(c["captured"] for n, c in holds if n["payee"] == owner)
            due -= sum(c["funded"] - c["released"] for n, c in holds if n["payer"] == owner)
            if (has := evidence.available(owner, method)) != due:
                yield f"{owner} has {has} {method}, and its statement and holds give {due}"
    for hub, ledger in evidence.ledgers.items():
        for owner, lines in ledger["statements"].items():
            if sorted(line["number"] for line in lines) != list(range(1, len(lines) + 1)):
                yield f"the statement of {owner} at {hub} has a gap"


def _margin(evidence: Evidence, node: Node, method: str) -> Decimal:
    """What a node has gained, were each of its lanes settled for exactly what it counted. Underwriting is apart."""
    lanes = [lane for lane in evidence.books[node.name]["lanes"] if lane["method"] == method]
    customers = total(case.body for case in _paid_out(evidence, node, method))
    for account in ACCOUNTS:
        customers += balance(evidence, node, method, account) - total(_credits(evidence, node, method, account))
    income = [row for row in evidence.books[node.name]["income"] if row["method"] == method]
    return total(lanes, "earned") - total(lanes, "owed") - customers - total(income, "underwriting")


def _price_risk(evidence: Evidence, maker: Node) -> Decimal:
    """The dollars that a maker can be down at opening prices, if all that it handled was swapped at the worst."""
    handled = [lane for lane in evidence.books[maker.name]["lanes"] if lane["method"] == MOVING]
    receipts = [r for a in ACCOUNTS for r in evidence.history(maker.name, "received", a) if r["method"] == MOVING]
    amount = total(handled, "earned") + total(handled, "owed") + total(receipts, "delivered")
    return amount * USD_PRICE[MOVING] * LARGEST_JUMP_PPM / 1_000_000


def nodes_lose_only_on_their_lanes(evidence: Evidence) -> Iterator[str]:
    """Every packet that a node owes for was paid for, by a peer or by a customer. No fee covers a mistake."""
    for node in evidence.plan.honest:
        margins = {method: _margin(evidence, node, method) for method in METHODS}
        if node.maker:
            result = sum(margins[method] * USD_PRICE[method] for method in METHODS)
            if -result > _price_risk(evidence, node):
                yield f"{node.name} lost {-result} dollars by converting"
        elif any(margin < 0 for margin in margins.values()):
            yield f"{node.name} paid for more than it was paid for: {margins}"
        for method in METHODS:
            rows = [row for row in evidence.books[node.name]["income"] if row["method"] == method]
            gains = sum(total(rows, part) for part in ("forwarding_fees", "surplus", "spread", "recovered", "bought"))
            if margins[method] != gains - total(rows, "sold"):
                yield f"{node.name} has gained {margins[method]} {method}, and its income shows {rows}"


def the_books_agree_with_the_hub(evidence: Evidence) -> Iterator[str]:
    """Money still moves between the account and its holds, so only their sum is compared."""
    for node in evidence.plan.honest:
        books, ours = evidence.books[node.name], node.key.public
        for method in node.methods:
            row = next(row for row in books["rows"] if row["method"] == method)
            has = evidence.available(ours, method)
            for lane in (lane for lane in books["lanes"] if lane["method"] == method):
                out, back = evidence.hold(ours, lane["peer"], method), evidence.hold(lane["peer"], ours, method)
                has += out["funded"] - out["released"] - Decimal(lane["owed"])
                has += Decimal(lane["earned"]) - back["captured"]
            assets = sum(Decimal(row[field]) for field in ("at_hub", "in_holds", "uncaptured"))
            claims = sum(Decimal(row[field]) for field in ("owed_to_customers", "owed_in_payouts", "equity"))
            customers = sum(balance(evidence, node, method, account) for account in ACCOUNTS)
            due = has - Decimal(row["stranded"]), assets + Decimal(row["unbacked"]), customers
            if (assets, claims, Decimal(row["owed_to_customers"])) != due:
                yield f"{node.name} shows {row}. By the hub it has {has}, and its customers have {customers}"


def what_is_earned_is_settled(evidence: Evidence) -> Iterator[str]:
    for node in evidence.plan.honest:
        for lane in evidence.books[node.name]["lanes"]:
            captured = evidence.hold(lane["peer"], node.key.public, lane["method"])["captured"]
            if not 0 <= Decimal(lane["earned"]) - captured < CENT:
                peer = evidence.by_key[lane["peer"]].name
                yield (f"{node.name} earned {lane['earned']} {lane['method']} from {peer}, and captured {captured}")
