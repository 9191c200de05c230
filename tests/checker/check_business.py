"""Checks of fees, invoices, refunds, cancelling and screening."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal

from check_money import total
from check_orders import late_cancels
from customers import is_final
from evidence import ZERO, Case, Evidence
from orders import BILLIONTH
from plan import BILLER, SCREENED, SECOND, TILL
from record import Event
from screening import RELEASE, RETURN

ROUNDING = 2 * BILLIONTH
ENDS = {RELEASE: "released", RETURN: "returned"}


def a_fee_is_as_set_and_paid_once(evidence: Evidence) -> Iterator[str]:
    set_at = {event["node"]: event["t"] for event in reversed(evidence.of("fee"))}
    charged: dict[str, Counter[Decimal]] = defaultdict(Counter)
    for case, result in evidence.payments():
        fee, sent = Decimal(result.get("fee", 0)), Decimal(result["sent"])
        due = case.fee_on(sent) if sent and case.order["account"] == SECOND else ZERO
        stated = Decimal(case.body.get("minimum") or case.body.get("deliver") or 0)
        is_old = case.order["t"] < evidence.upgraded_at and abs(fee - due) <= ROUNDING
        if due and stated and result["state"] != "complete" and not is_old:
            due = min(due, Decimal(result["delivered"]) * Decimal(case.body["amount"]) / stated - (sent - fee))
        free = not fee and (not due or case.order["t"] < set_at[case.node.name])
        if not free and (not due or abs(fee - due) > ROUNDING):
            yield f"{case.label} paid a fee of {fee} on {sent}, where {due} is due"
        charged[case.node.name].update([fee] if fee else [])
    for name in evidence.books:
        got = Counter(Decimal(fee["amount"]) for fee in evidence.history(name, "fee", TILL))
        if got != charged[name]:
            yield f"{name} lacks the fees {list(charged[name] - got)}, and has extra {list(got - charged[name])}"


def an_invoice_takes_one_payment(evidence: Evidence) -> Iterator[str]:
    """One that was shown as paid names that payment, and one that was shown as expired has none."""
    paid = defaultdict(list)
    for case, result in evidence.payments():
        if "invoice" in case.body and Decimal(result["sent"]):
            paid[case.body["invoice"]].append(result.get("id"))
    for invoice, payments in paid.items():
        if len(payments) > 1:
            yield f"the invoice {invoice} took {payments}"
    for event in evidence.of("invoice"):
        invoice = event["invoice"]
        if paid[invoice["id"]] != ([invoice["payment"]] if invoice["state"] == "paid" else []):
            yield f"{event['node']} showed {invoice}, which took {paid[invoice['id']]}"


def a_refund_arrives_at_most_once(evidence: Evidence) -> Iterator[str]:
    """A try that falls short leaves the rest to the next, and the last comes after the faults. They add up exactly."""
    receipts: dict[str, list[tuple[str, str]]] = defaultdict(list)
    for name, account in evidence.accounts():
        for receipt in evidence.history(name, "received", account):
            address = evidence.nodes[name].address(account)
            receipts[receipt["id"]] += [(address, receipt["delivered"])] if Decimal(receipt["delivered"]) else []
    for name in evidence.books:
        sales = evidence.history(name, "received", BILLER)
        due = {(sale["return_address"], f"refund of {sale['id']}"): Decimal(sale["delivered"]) for sale in sales}
        refunds, tries = evidence.history(name, "sent", BILLER), defaultdict(list)
        for refund in refunds:
            tries[refund["order"]["to"], refund["order"]["memo"]].append(refund)
        for sale, made in tries.items():
            if total(made, "sent") != due.get(sale, ZERO):
                yield f"{name} sent {total(made, 'sent')} for {sale}, which had brought {due.get(sale)}"
        for refund in refunds:
            told = [(refund["order"]["to"], refund["delivered"])] if Decimal(refund["sent"]) else []
            if (receipts[refund["id"]] if refund["id"] else []) != told:
                yield f"{name} made the refund {refund}, and its receipts are {receipts[refund['id']]}"


def _late_mark(evidence: Evidence, case: Case, asked_at: float) -> Iterator[str]:
    """Only a failed payment gains it: not before its cancel, by that cancel's answer, and for good."""
    finals = [event for event in case.accepted if is_final(event["answer"])]
    marked = [event["t"] for event in finals if event["answer"].get("cancelled")]
    ends = [event["answer"] for event in finals] + case.entries
    if ends[0]["state"] not in ("failed", "returning", "returned"):
        if len({end.get("cancelled") for end in ends}) > 1:
            yield f"{case.label} had not failed, and was marked after its end: {ends}"
        return
    if any(at < asked_at for at in marked):
        yield f"{case.label} was called cancelled before anyone had asked"
    if asked_at >= evidence.upgraded_at:
        marked += [
            event["t"]
            for event in evidence.of("cancelled")
            if event["id"] == case.order["id"] and event["state"] == "failed"
        ]
    later = [event["answer"] for event in finals if marked and event["asked"] > min(marked)]
    if marked and not all(end.get("cancelled") for end in later + case.entries):
        yield f"{case.label} had failed and was cancelled, and lacks the mark: {ends}"


def a_cancelled_payment_stops(evidence: Evidence) -> Iterator[str]:
    """It ends as cancelled, unless a bundle was on its way. One that had failed gains the mark. No other does."""
    late = late_cancels(evidence)
    asked = {event["id"] for event in evidence.of("cancelling")} - {it["id"] for it in evidence.of("cancel refused")}
    granted = {event["id"] for event in evidence.of("cancelled") if event["state"] == "pending"}
    for case, result in evidence.payments():
        name, cancelled = case.order["id"], result.get("cancelled")
        has_other_cause = result["state"] == "failed" and result["failure"]["code"] != "F00"
        if name in late:
            yield from _late_mark(evidence, case, late[name])
        # A cancel that got no answer may have come at any time.
        answered_at = min((it["t"] for it in evidence.of("cancelled") if it["id"] == name), default=math.inf)
        failed_first = name in late and (result.get("ended_at") or 0) / 1000 <= answered_at
        if cancelled and (name not in asked or (has_other_cause and not failed_first)):
            yield f"{case.label} is called cancelled: {result}"
        if name in granted and not (cancelled or Decimal(result["delivered"])):
            yield f"{case.label} was cancelled, and went on: {result}"


def what_is_screened_is_released_or_returned_once(evidence: Evidence) -> Iterator[str]:
    """Its account sees nothing before the decision, and a return reaches the payer in full, though it may take several tries."""
    for event in evidence.of("held"):
        if event["has_receipt"]:
            yield f"{event['node']} showed the receipt {event['id']} before its review"
    decided = defaultdict(set)
    for event in evidence.of("decision"):
        decided[event["node"], event["id"]].add(ENDS[event["decision"]])
    for review in evidence.reviews:
        said = decided[review["node"], review["id"]]
        if review["state"] not in ENDS.values() or said - {review["state"]}:
            yield f"{review} was said to be {said}"
    for case in (case for case in evidence.cases_of("payment") if case.order["payee"] == SCREENED):
        told = Decimal((case.result or {}).get("delivered", 0))
        held = [(Decimal(review["amount"]), (review["payer"] or {}).get("name")) for review in case.reviews]
        if held != ([(told, case.body["payer"]["name"])] if told else []):
            yield f"{case.label} delivered {told}, and its reviews are {case.reviews}"
        refunds = [r for r in evidence.history(case.node.name, "received", case.order["account"]) if _returns(r, case)]
        if total(refunds, "taken") != (told if case.was_returned else 0):
            yield f"{case.label} has the reviews {case.reviews}, and its payer got {refunds}"


def _returns(receipt: Event, case: Case) -> bool:
    return bool(Decimal(receipt["delivered"])) and any(review["id"] in receipt["memo"] for review in case.reviews)
