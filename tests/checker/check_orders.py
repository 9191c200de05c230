"""Checks of what customers were told. Each check yields one line for each broken promise."""

import math
from collections.abc import Iterator
from decimal import Decimal

from check_lanes import CLOCK_SLACK_S
from customers import SHUT, error_code, is_final, is_unknown, state_of, stated
from evidence import AFTERMATH_S, Case, Evidence
from orders import BILLIONTH, NO_ACCOUNT, order_id
from plan import BILLER, FIRM, LEAVER, STORE, WALLET, hub_of
from record import Event
from web import NO_ANSWER


def every_order_ends(evidence: Evidence) -> Iterator[str]:
    for case in evidence.cases.values():
        if not any(is_final(event["answer"]) for event in case.answers):
            yield f"{case.label} never got a final answer"


def nothing_confirmed_is_lost(evidence: Evidence) -> Iterator[str]:
    for case in evidence.cases_of("payment") + evidence.cases_of("payout"):
        if case.accepted and not case.entries:
            yield f"{case.label} was accepted, and is not in the history"


def _vouching(case: Case, answer: Event) -> set[str]:
    """The processes that must have committed something before this answer."""
    if case.order["type"] == "deposit":
        return {hub_of(case.body["method"])}
    if case.order["type"] == "payout":
        return {case.node.name, *([hub_of(case.body["method"])] if answer["state"] == "paid" else [])}
    return {case.node.name, *([case.order["receiver"]] if Decimal(answer["delivered"]) else [])}


def nothing_is_confirmed_on_one_disk(evidence: Evidence) -> Iterator[str]:
    """No order is both placed and confirmed while a process that it needs has neither mirror."""
    for outage in evidence.of("unmirrored"):
        since, until = outage["since"] + CLOCK_SLACK_S, outage["t"] - CLOCK_SLACK_S
        for case in evidence.cases.values():
            early = [event for event in case.accepted if since < case.order["t"] and event["t"] < until]
            if any(outage["process"] in _vouching(case, event["answer"]) for event in early):
                yield f"{case.label} was confirmed while {outage['process']} had no mirror: {early}"


def _asked_after(case: Case, earlier: list[Event]) -> list[Event]:
    """The answers to requests that were sent after the first of `earlier` came back."""
    return [e for e in case.answers if earlier and e["asked"] > earlier[0]["t"]]


def late_cancels(evidence: Evidence) -> dict[str, float]:
    """When each cancel was asked for that no answer shows to have met its payment while that was pending."""
    in_time = {event["id"] for event in evidence.of("cancelled") if event["state"] == "pending"}
    others = in_time | {event["id"] for event in evidence.of("cancel refused")}
    return {event["id"]: event["t"] for event in evidence.of("cancelling") if event["id"] not in others}


def _agree(evidence: Evidence, case: Case, other: Event) -> bool:
    """Only a payout to another node may end twice: as paid, and then as returned."""
    first = case.result or {}
    if case.order["type"] == "deposit":
        return {first["state"], other["state"]} != {"credited", "returned"}
    if case.order["type"] == "payout" and "memo" in case.body and case.last_state == "returned":
        first, other = (result | {"state": None} for result in (first, other))
    if case.order["id"] in late_cancels(evidence):
        # `a_cancelled_payment_stops` says which answers must have the mark.
        first, other = (result | {"cancelled": True} for result in (first, other))
    logs = [result["attempt_log"] for result in (first, other) if "attempt_log" in result]
    # A batch's line leaves out a log in which nothing was refused.
    if len(logs) == 1 and not any(attempt["code"] for attempt in logs[0]):
        first, other = (result | {"attempt_log": logs[0]} for result in (first, other))
    if case.order["t"] < evidence.upgraded_at:
        return stated(first) == stated(other)
    # Only an answer about a payout says what it waits for, which at its end is nothing.
    return {"waits_for": None} | first == {"waits_for": None} | other


def a_key_has_one_result(evidence: Evidence) -> Iterator[str]:
    for case in evidence.cases.values():
        if len(case.entries) > 1:
            yield f"{case.label} is in the history {len(case.entries)} times"
        finals = [e for e in case.accepted if is_final(e["answer"])]
        for other in [event["answer"] for event in finals] + case.entries:
            if not _agree(evidence, case, other):
                yield f"{case.label} ended as {case.result}, and also as {other}"
        for event in _asked_after(case, case.accepted):
            code = error_code(event["answer"])
            if code not in (None, "busy", "unavailable", *(SHUT if case.order["account"] == LEAVER else ())):
                yield f"{case.label} was accepted, and later refused as {code}"
        for event in _asked_after(case, finals):
            if event["answer"].get("state") == "pending":
                yield f"{case.label} ended, and was later pending again"
        for event in _asked_after(case, [e for e in finals if state_of(e["answer"]) == "returned"]):
            if event["answer"].get("state") == "paid":
                yield f"{case.label} came back, and was later shown as paid"
    for event in evidence.of("reuse"):
        hostile = evidence.nodes[event["node"]].hostile
        if not hostile and event["status"] not in (409, 429, 503, NO_ANSWER):
            yield f"another amount under the key {event['id']} got {event['status']}"


def a_refusal_changes_nothing(evidence: Evidence) -> Iterator[str]:
    for case in evidence.cases.values():
        unknown = any(is_unknown(event["answer"]) for event in case.answers)
        if not (case.accepted or unknown) and (case.entries or case.receipts):
            yield f"{case.label} was refused, and was made all the same"
    for name, account in evidence.accounts():
        # The node chooses the keys of refunds, and remittances have checks of their own.
        sent = evidence.history(name, "sent", account) if account not in (BILLER, FIRM) else []
        for entry in sent + evidence.history(name, "payout", account):
            if order_id(name, account, entry.get("order", entry)["key"]) not in evidence.cases:
                yield f"{name} made {entry}, which nobody asked for"


def clock_slack(evidence: Evidence) -> float:
    return CLOCK_SLACK_S if len(set(evidence.plan.hosts)) > 1 else 0


def invoices_paid_at(evidence: Evidence) -> dict[str, float]:
    """When each shared invoice that is paid got its last piece."""
    times: dict[str, float] = {}
    for node in evidence.plan.honest:
        paid = {it["id"] for it in evidence.history(node.name, "invoice", STORE) if it["state"] == "paid"}
        invoices = {it["id"]: it["invoice"] for it in evidence.history(node.name, "received", STORE)}
        for line in evidence.account(node.name, STORE)["statements"][node.home]["lines"]:
            if line["kind"] == "received" and (invoice := invoices.get(line["reference"], "")) in paid:
                times[invoice] = max(times.get(invoice, 0), line["at"] / 1000)
    return times


def _was_written_off_for_cause(evidence: Evidence, case: Case, result: Event) -> bool:
    """By the operator, after a fault, or after its wallet hung up or dawdled. A plain refusal leaves no doubt."""
    if case.order["payee"] != WALLET or all(it["id"] != case.order["id"] for it in evidence.of("writing off")):
        return False
    since = case.order["t"]
    until = min((it["t"] for it in case.accepted if it["answer"]["state"] == "abandoned"), default=since)
    lapses = (it["t"] for it in evidence.of("lapse") if (it["node"], it["account"]) == (case.order["receiver"], WALLET))
    has_cause = evidence.was_disturbed(evidence.plan.processes, since, until) or any(
        since - AFTERMATH_S < at < until + clock_slack(evidence) for at in lapses
    )
    return has_cause and Decimal(result["written_off"]) > 0 == Decimal(result["in_doubt"])


def states_mean_what_they_say(evidence: Evidence) -> Iterator[str]:
    """A part of an invoice costs less than its amount only if the invoice was paid when that part ended."""
    paid_at, slack = invoices_paid_at(evidence), clock_slack(evidence)
    for case, result in evidence.payments():
        amount, sent = Decimal(case.body["amount"]), Decimal(result["sent"])
        exact = (
            result["delivered"] == case.body["deliver"]
            if "deliver" in case.body
            else case.order.get("pays_what_is_due")
            or paid_at.get(case.order.get("invoice", ""), math.inf) < case.ended_at + slack
        )
        sound = {
            "complete": sent <= amount if exact else sent == amount and "deliver" not in case.body,
            "partial": 0 < sent < amount and "mode" in case.body,
            "abandoned": _was_written_off_for_cause(evidence, case, result)
            and sent + Decimal(result.get("written_off", 0)) <= amount,
            "failed": sent == 0 == Decimal(result["delivered"]),
        }
        explained = (result["state"] == "complete") == (result["failure"] is None)
        if not (sound.get(result["state"]) and explained):
            shown = {k: result[k] for k in ("state", "sent", "delivered", "failure")}
            yield f"{case.label} of {amount} ended as {shown}"


def the_minimum_holds(evidence: Evidence) -> Iterator[str]:
    """A payment that stopped partway is held to the same rate. Only a slippage counts on what the fee left."""
    for case, result in evidence.payments():
        if sent := Decimal(result["sent"]):
            minimum = Decimal(case.body.get("minimum") or case.body.get("deliver") or result["minimum"])
            if result["state"] != "complete":
                amount, fee = Decimal(case.body["amount"]), Decimal(result.get("fee", 0))
                if case.order["t"] > evidence.upgraded_at and case.body.keys() & {"minimum", "deliver"}:
                    fee = Decimal(0)
                minimum = minimum * (sent - fee) / (amount - (case.fee_on(amount) if fee else 0)) - BILLIONTH
            if Decimal(result["delivered"]) < minimum:
                yield f"{case.label} delivered {result['delivered']}, under {minimum}"


def the_receiver_has_what_the_sender_was_told(evidence: Evidence) -> Iterator[str]:
    for case in evidence.cases_of("payment"):
        if evidence.nodes[case.order["receiver"]].hostile or case.order["payee"] in (STORE, WALLET):
            continue
        result = case.result or {"state": "refused", "delivered": 0}
        told = 0 if case.was_returned else Decimal(result["delivered"])
        paid = [r for r in case.receipts if Decimal(r["delivered"])]
        found = [(r["node"], r["account"], r["method"], Decimal(r["delivered"])) for r in paid]
        expected = [(case.order["receiver"], case.order["payee"], case.order["into"], told)] if told else []
        if found != expected:
            yield f"{case.label} is {result['state']} with {told}, but receipts are {found}"


def an_outside_receiver_gets_no_more_than_was_charged(evidence: Evidence) -> Iterator[str]:
    return (f"no sender was told of {receipt}" for receipt in evidence.unclaimed)


def payouts_are_paid_or_returned(evidence: Evidence) -> Iterator[str]:
    for case in evidence.cases_of("payout"):
        payable = case.body["to"] != NO_ACCOUNT.public
        if case.result and "memo" not in case.body and (case.last_state == "paid") != payable:
            yield f"{case.label} ended as {case.entries}"


def the_network_recovers(evidence: Evidence) -> Iterator[str]:
    for case in evidence.cases.values():
        result = case.result or {}
        if case.order.get("probe") and result.get("state") not in ("complete", "paid"):
            yield f"after the faults, {case.label} got {case.answers[-1:]}"
    for event in evidence.of("stuck"):
        yield event["what"]


def _gave_up_early(evidence: Evidence, code: str) -> Iterator[tuple[Case, str]]:
    """Payments to honest nodes that ended with `code` before their timeout."""
    for case, result in evidence.payments():
        hostile = evidence.nodes[case.order["receiver"]].hostile
        told = [event["t"] for event in case.accepted if event["answer"] == result]
        if hostile or not told or (result["failure"] or {}).get("code") != code:
            continue
        if (tried := told[0] - result["at"] / 1000) < result["order"]["timeout_s"] - 0.5:
            yield case, f"{case.label} gave up after {tried:.1f} s: {result['failure']}"


def faults_never_make_a_receiver_unknown(evidence: Evidence) -> Iterator[str]:
    """Every honest receiver has lanes, so a node that knows of none must keep trying."""
    return (what for case, what in _gave_up_early(evidence, "F02") if case.order["payee"] != LEAVER)


def faults_never_make_a_maker_alone(evidence: Evidence) -> Iterator[str]:
    """Three makers price every pair, so a node that hears of only one must keep trying."""
    return (what for case, what in _gave_up_early(evidence, "F99") if "slippage_ppm" in case.body)


def no_process_dies_of_itself(evidence: Evidence) -> Iterator[str]:
    hostile = {node.name for node in evidence.plan.hostile}
    # An instance of the old release may stop once, at a journal that the other has upgraded.
    old = {it.name for it in evidence.plan.processes if it.pair}
    for event in evidence.of("exit"):
        is_outgrown = "cannot be replayed by this version" in event["log"] and event["t"] < evidence.upgraded_at
        if is_outgrown and event["process"] in old:
            old.remove(event["process"])
        elif event["process"] not in hostile:
            yield f"{event['process']} exited with {event['code']}: {event['log']}"


def keys_and_tokens_open_only_their_own(evidence: Evidence) -> Iterator[str]:
    return (event["what"] for event in evidence.of("trespass") if event["let_in"])
