"""Checks of the accounts whose terms the operator changed under traffic."""

from collections.abc import Iterator
from decimal import Decimal

from check_lanes import CLOCK_SLACK_S
from evidence import Case, Evidence
from plan import BUREAU, LEAVER, SCREENED
from record import Event


def a_ceiling_is_never_passed(evidence: Evidence) -> Iterator[str]:
    for sample in evidence.of("capped"):
        if Decimal(sample["balance"]) > Decimal(sample["ceiling"]):
            yield f"an account at {sample['node']} had {sample['balance']}, over its ceiling of {sample['ceiling']}"


def _moved(case: Case, answer: Event, shut: Event) -> bool:
    """Whether the answer says that money left, or reached, the account. A frozen one may receive."""
    order, node = case.order, shut["node"]
    own = (order["node"], order["account"]) == (node, LEAVER)
    if order["type"] == "deposit":
        return own and answer["state"] == "credited" and not shut["frozen"]
    paid = (order.get("receiver"), order.get("payee")) == (node, LEAVER)
    return own or (paid and not shut["frozen"] and Decimal(answer["delivered"]) > 0)


def a_closed_or_frozen_account_moves_no_money(evidence: Evidence) -> Iterator[str]:
    """No order that was placed after the closing is confirmed before the reopening."""
    cases = [case for case in evidence.cases.values() if LEAVER in (case.order["account"], case.order.get("payee"))]
    for shut in evidence.of("shut"):
        since, until = shut["since"] + CLOCK_SLACK_S, shut["t"] - CLOCK_SLACK_S
        for case in cases:
            early = [event for event in case.accepted if since < case.order["t"] and event["t"] < until]
            if any(_moved(case, event["answer"], shut) for event in early):
                yield f"{case.label} went through while an account at {shut['node']} was shut: {early}"


def _may_be_closed(evidence: Evidence, node: str, account: str, at: float) -> bool:
    """From the request that closes it to the answer that it is open again."""
    closings, openings = (
        [event["t"] for event in evidence.of(kind) if (event["node"], event["account"]) == (node, account)]
        for kind in ("closing", "reopened")
    )
    return any(
        since - CLOCK_SLACK_S < at and not any(since < until < at - CLOCK_SLACK_S for until in openings)
        for since in closings
    )


def only_a_returned_payout_is_held_without_screening(evidence: Evidence) -> Iterator[str]:
    """Once, whole, and only if its account was closed. The account with a ceiling makes no payout that can return."""
    reviews = {(event["node"], event["review"]["id"]): event["review"] for event in evidence.of("unscreened")}
    for node, account in evidence.accounts():
        reviews |= {(node, it["id"]): it for it in evidence.history(node, "review", account) if account != SCREENED}
    returned = [case for case in evidence.cases_of("payout") if "memo" in case.body and case.last_state == "returned"]
    for node, review in ((node, it) for (node, _), it in reviews.items() if it["account"] != BUREAU):
        held = node, review["account"], review["method"], Decimal(review["amount"])
        payouts = [
            case
            for case in returned
            if (case.node.name, case.order["account"], case.body["method"], Decimal(case.body["amount"])) == held
            if f'"{case.body["key"]}"' in review["memo"]
        ]
        if not payouts:
            yield f"{node} held {review}, which is no payout that came back"
        elif not _may_be_closed(evidence, node, review["account"], review["at"] / 1000):
            yield f"{node} held {review}, though the account was open"
        returned = [case for case in returned if case not in payouts]
