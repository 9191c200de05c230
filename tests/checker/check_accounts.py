"""Checks of the accounts whose terms the operator changed under traffic."""

from collections.abc import Iterator
from decimal import Decimal

from check_lanes import CLOCK_SLACK_S
from evidence import Case, Evidence
from plan import LEAVER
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
