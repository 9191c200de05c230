"""Checks of firm quotes, atomic payments, payees, statuses and returns."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal

from check_money import total
from evidence import ZERO, Evidence
from firms import DECIDED, NAMES, PAID_OUT, RETURNED, status_of
from orders import BILLIONTH, order_id
from plan import BUREAU, FIRM
from record import Event

COVER = Decimal("0.03")
# A payment's state only moves on to a later stage.
STAGES = {"pending": 0, "abandoned": 1, "returning": 2, "returned": 3, "failed": 3, "complete": 3}
STATUSES = {PAID_OUT: "paid_out", RETURNED: "returned"}


def remittances(evidence: Evidence) -> dict[str, Event]:
    """As their senders' histories have them at the end."""
    sent = ((name, payment) for name in evidence.books for payment in evidence.history(name, "sent", FIRM))
    return {order_id(name, FIRM, payment["order"]["key"]): payment for name, payment in sent}


def _to_honest_nodes(evidence: Evidence) -> Iterator[tuple[str, Event]]:
    addresses = {node.address(account) for node in evidence.plan.honest for account in (FIRM, BUREAU)}
    return ((name, it) for name, it in remittances(evidence).items() if it["order"]["to"] in addresses)


def _is_kept(evidence: Evidence, payment: Event) -> bool:
    """Only a hostile receiver may keep pieces."""
    order = payment["order"]
    is_hostile = any(node.key.node_id in order["to"] for node in evidence.plan.hostile)
    return payment["state"] == "returning" and order["mode"] != "whole" and is_hostile


def _restored(payment: Event) -> Decimal:
    return Decimal(payment.get("return", {}).get("restored", 0))


def a_check_of_a_payee_is_true(evidence: Evidence) -> Iterator[str]:
    for event in evidence.of("firm quote"):
        name, check = event["asked"]["payee"]["name"], event["quote"]["check"]
        if check["result"] not in (NAMES[name], "unknown"):
            yield f"{event['node']} checked {name}, and got {check}"


def a_firm_quote_is_paid_once_and_exactly(evidence: Evidence) -> Iterator[str]:
    spent = defaultdict(list)
    for payment in remittances(evidence).values():
        if Decimal(payment["sent"]):
            spent[payment["order"].get("quote")].append(payment)
    for event in evidence.of("firm quote"):
        quote, payments = event["quote"], spent[event["quote"]["id"]]
        sums = {(Decimal(it["sent"]), it["delivered"]) for it in payments if it["state"] == "complete"}
        if len(payments) > 1 or sums - {(Decimal(event["asked"]["amount"]), quote["delivered"])}:
            yield f"{quote} was paid by {payments}"


def a_remittance_arrives_whole_or_not_at_all(evidence: Evidence) -> Iterator[str]:
    """All that a payee's account is ever shown is the whole of a complete payment, and it is shown each of those."""
    asked = {event["id"]: event["body"] for event in evidence.of("remittance")}
    for name, it in remittances(evidence).items():
        amount, sent, delivered = (
            Decimal(x) for x in (asked.get(name, {}).get("amount", 0), it["sent"], it["delivered"])
        )
        sound = {
            "complete": sent == amount and delivered >= Decimal(it["minimum"] or 0),
            "returned": 0 == delivered < sent <= amount,
            "returning": 0 == delivered < sent <= amount and _is_kept(evidence, it),
            "failed": 0 == delivered == sent,
        }
        if not sound.get(it["state"]):
            yield f"{name} of {amount} ended as {it}"
    complete = (it for _, it in _to_honest_nodes(evidence) if it["state"] == "complete")
    due = {(it["order"]["to"], it["id"], it["delivered"]) for it in complete}
    shown = {(evidence.nodes[it["node"]].address(BUREAU), it["id"], it["amount"]) for it in evidence.of("offered")}
    for node, account in ((node, account) for node in evidence.plan.honest for account in (FIRM, BUREAU)):
        for kind, field in (("review", "amount"), ("received", "delivered")):
            entries = evidence.history(node.name, kind, account)
            shown |= {(node.address(account), it["id"], it[field]) for it in entries if Decimal(it[field])}
    yield from (f"{it} was shown, and is no complete payment" for it in shown - due)
    yield from (f"{it} is complete, and was never shown" for it in due - shown)


def a_remittance_is_paid_out_or_comes_back(evidence: Evidence) -> Iterator[str]:
    """Never both. One clerk decides, or else a cancellation does, and the sender hears just that."""
    decisions = defaultdict(set)
    for event in evidence.of("taken"):
        decisions[event["id"]].add((event["clerk"], STATUSES[event["decision"]]))
    recalled = {event["id"] for event in evidence.of("recall")}
    booked = Counter(
        it["id"]
        for name in evidence.books
        for it in evidence.history(name, "received", BUREAU)
        if Decimal(it["delivered"])
    )
    for name, it in ((name, it) for name, it in _to_honest_nodes(evidence) if it["state"] == "complete"):
        untaken = ["credited"] if it["order"]["to"].endswith(FIRM) else ["cancelled"] * (name in recalled)
        status, due = status_of(it), [status for _, status in decisions[it["id"]]] or untaken
        is_back = status in ("returned", "cancelled")
        if [status] != due or bool(_restored(it)) != is_back or booked[it["id"]] != (status == "paid_out"):
            yield f"{name} should be {due}, is booked {booked[it['id']]} times, and is {it}"


def no_status_goes_backwards(evidence: Evidence) -> Iterator[str]:
    """Nor does a payment's state. Each answer is held against the history, and against all that were asked for later."""

    def marks(payment: Event) -> list[tuple[int, object]]:
        receipt = payment.get("status", {}).get("receipt", {})
        return [(STAGES[payment["state"]], payment["state"]), (receipt.get("number", 0), receipt)]

    seen, last = defaultdict(list), remittances(evidence)
    for event in evidence.of("remittance seen"):
        seen[event["id"]].append(event)
    for name, events in seen.items():
        if name not in last:
            yield f"{name} was accepted, and is not in the history"
            continue
        for event in events:
            for later in [*(it["payment"] for it in events if it["asked"] > event["t"]), last[name]]:
                pairs = zip(marks(event["payment"]), marks(later), strict=True)
                if any(then != now and then[0] >= now[0] for then, now in pairs):
                    yield f"{name} was {event['payment']}, and later {later}"


def a_covered_customer_has_every_cent_back(evidence: Evidence) -> Iterator[str]:
    """The budget always has room, so only a cancellation without `cover` costs the customer anything."""
    waived = {event["id"] for event in evidence.of("recall") if not event["keeps_cover"]}
    lines = defaultdict(list)
    for node in evidence.books:
        for line in evidence.history(node, "return", FIRM):
            lines[order_id(node, FIRM, line["key"])].append(line)
    for name, it in remittances(evidence).items():
        sent = Decimal(it["sent"]) if "return" in it else ZERO
        # The way back may take one cover, and a firm quote may have spent two on the way out.
        least = sent * (1 - 3 * COVER) if name in waived else sent
        least = ZERO if _is_kept(evidence, it) else least
        if not least <= _restored(it) == total(lines[name]) <= sent:
            yield f"{name} got {lines[name]} back, and is {it}"


def an_operator_loses_at_most_its_covers(evidence: Evidence) -> Iterator[str]:
    """Its budget counts that loss, and in the end reserves only for what a hostile receiver has left open."""
    for name, books in evidence.books.items():
        payments = [it for it in evidence.history(name, "sent", FIRM) if Decimal(it["sent"])]
        covers = sum(Decimal(it["order"]["amount"]) * COVER * (1 + ("quote" in it["order"])) for it in payments)
        left_open = [it for it in payments if it["state"] == "complete" and status_of(it) not in DECIDED]
        left_open += [it for it in payments if _is_kept(evidence, it)]
        reserved = total(left_open, "sent") * COVER
        is_counted = -total(books["income"], "underwriting") - reserved <= total(books["budgets"], "lost") <= covers
        if not is_counted or abs(total(books["budgets"], "reserved") - reserved) > len(left_open) * BILLIONTH:
            yield f"{name} has {books['budgets']} and {books['income']}, with covers of {covers} and {reserved} open"
