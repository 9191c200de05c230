"""Checks of fees, invoices and refunds."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal

from evidence import ZERO, Evidence
from orders import BILLIONTH
from plan import BILLER, SECOND, TILL

ROUNDING = 2 * BILLIONTH


def a_fee_is_as_set_and_paid_once(evidence: Evidence) -> Iterator[str]:
    set_at = {event["node"]: event["t"] for event in reversed(evidence.of("fee"))}
    charged: dict[str, Counter[Decimal]] = defaultdict(Counter)
    for case, result in evidence.payments():
        fee, sent = Decimal(result.get("fee", 0)), Decimal(result["sent"])
        due = case.fee_on(sent) if sent and case.order["account"] == SECOND else ZERO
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
    """Each gives one payer back all that arrived from it, and no receipt has two."""
    receipts: dict[str, list[tuple[str, str]]] = defaultdict(list)
    for name, account in evidence.accounts():
        for receipt in evidence.history(name, "received", account):
            address = evidence.nodes[name].address(account)
            receipts[receipt["id"]] += [(address, receipt["delivered"])] if Decimal(receipt["delivered"]) else []
    for name in evidence.books:
        sales = evidence.history(name, "received", BILLER)
        due = Counter((sale["return_address"], sale["delivered"]) for sale in sales)
        refunds = evidence.history(name, "sent", BILLER)
        if extra := Counter((r["order"]["to"], r["sent"]) for r in refunds if Decimal(r["sent"])) - due:
            yield f"{name} refunded {list(extra)}, which it had not received"
        for refund in refunds:
            told = [(refund["order"]["to"], refund["delivered"])] if Decimal(refund["sent"]) else []
            if receipts[refund["id"]] != told:
                yield f"{name} made the refund {refund}, and its receipts are {receipts[refund['id']]}"
