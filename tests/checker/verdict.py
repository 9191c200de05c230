"""Runs every check on the evidence, and prints what ran and what failed."""

from collections import Counter
from collections.abc import Callable, Iterator
from decimal import Decimal

import check_accounts
import check_business
import check_interledger
import check_lanes
import check_money
import check_orders
import check_outages
import check_prices
import check_remittances
import check_statements
import check_streams
import check_trials
from customers import state_of
from evidence import Evidence
from firms import status_of
from plan import BILLER, CAP, PLAIN, SHOP, STORE, WALLET, worth

Check = Callable[[Evidence], Iterator[str]]

CHECKS: dict[Check, str] = {
    check_lanes.losses_stay_within_the_bound: "P1",
    check_lanes.a_peer_can_never_take_more_than_the_hold: "P1",
    check_lanes.all_peers_together_can_never_take_more_than_the_capital: "P1",
    check_lanes.a_peer_never_runs_up_a_debt: "P1",
    check_money.nodes_lose_only_on_their_lanes: "P1",
    check_lanes.accounts_lose_only_what_lanes_lost: "P1",
    check_lanes.honest_lanes_drift_only_by_lost_flights: "P1",
    check_lanes.nodes_never_forget: "P2",
    check_lanes.payees_remember_what_they_answered: "P2",
    check_orders.nothing_is_confirmed_on_one_disk: "P2",
    check_orders.the_minimum_holds: "P3",
    check_trials.slippage_needs_a_second_maker: "P3",
    check_prices.swaps_use_only_live_prices: "P4",
    check_prices.snapshots_only_move_forward: "P4",
    check_lanes.traffic_over_a_cap_is_refused_at_once: "P5",
    check_money.a_deposit_is_credited_once: "P6",
    check_money.what_is_not_credited_goes_back_once: "P6",
    check_money.the_deposit_command_tells_the_truth: "P6",
    check_money.a_payout_with_a_memo_is_credited_or_returned: "P6",
    check_money.a_payout_is_paid_once: "P6",
    check_orders.payouts_are_paid_or_returned: "P6",
    check_money.what_is_earned_is_settled: "P6",
    check_orders.nothing_confirmed_is_lost: "P7",
    check_orders.every_order_ends: "P7",
    check_lanes.hubs_never_forget: "P7",
    check_orders.faults_never_make_a_receiver_unknown: "P7",
    check_orders.faults_never_make_a_maker_alone: "P7",
    check_trials.two_old_copies_stop_a_start: "P7",
    check_trials.a_node_without_mirrors_refuses_and_resumes: "P7",
    check_outages.a_standby_takes_over: "P7",
    check_outages.commits_outlast_their_gateway: "P7",
    check_outages.a_destroyed_machine_stops_no_node: "P7",
    check_orders.the_network_recovers: "P7",
    check_orders.no_process_dies_of_itself: "P7",
    check_trials.a_starved_lane_gets_unused_credit: "F1",
    check_orders.a_key_has_one_result: "API",
    check_orders.a_refusal_changes_nothing: "API",
    check_orders.states_mean_what_they_say: "API",
    check_orders.the_receiver_has_what_the_sender_was_told: "API",
    check_money.customers_have_what_they_are_due: "API",
    check_accounts.a_ceiling_is_never_passed: "API",
    check_accounts.a_closed_or_frozen_account_moves_no_money: "API",
    check_accounts.only_a_returned_payout_is_held_without_screening: "API",
    check_orders.an_outside_receiver_gets_no_more_than_was_charged: "API",
    check_money.the_books_agree_with_the_hub: "API",
    check_business.a_fee_is_as_set_and_paid_once: "API",
    check_business.an_invoice_takes_one_payment: "API",
    check_business.a_refund_arrives_at_most_once: "API",
    check_business.a_cancelled_payment_stops: "API",
    check_business.what_is_screened_is_released_or_returned_once: "API",
    check_remittances.a_check_of_a_payee_is_true: "API",
    check_remittances.a_firm_quote_is_paid_once_and_exactly: "API",
    check_remittances.a_remittance_arrives_whole_or_not_at_all: "API",
    check_remittances.a_remittance_is_paid_out_or_comes_back: "API",
    check_remittances.no_status_goes_backwards: "API",
    check_remittances.a_covered_customer_has_every_cent_back: "API",
    check_remittances.an_operator_loses_at_most_its_covers: "API",
    check_statements.a_statement_adds_up: "API",
    check_statements.a_node_shows_its_hubs_own_statement: "API",
    check_statements.income_has_every_fee: "API",
    check_orders.keys_and_tokens_open_only_their_own: "API",
    check_trials.dust_is_limited: "API",
    check_trials.slips_are_refused_and_undo_nothing: "API",
    check_streams.events_are_never_skipped_or_changed: "API",
    check_streams.event_ids_are_distinct_and_in_no_order: "API",
    check_streams.a_webhook_gets_every_event: "API",
    check_streams.a_webhook_goes_on_after_a_takeover: "API",
    check_interledger.a_client_gets_a_packet_once: "ILP",
    check_interledger.a_client_is_paid_for_what_it_took: "ILP",
    check_interledger.a_client_loses_only_whole_packets: "ILP",
    check_interledger.a_client_pays_for_what_was_fulfilled: "ILP",
    check_interledger.a_client_may_reconnect_with_a_packet_out: "ILP",
    check_interledger.a_wallet_has_what_its_payer_was_told: "ILP",
    check_interledger.an_incoming_payment_has_what_its_payers_were_told: "ILP",
    check_interledger.an_incoming_payment_is_not_overpaid: "ILP",
    check_interledger.an_incoming_payment_is_not_underpaid: "ILP",
    check_money.hubs_conserve_money: "hub",
}
# Checks that are expected to fail in some runs, each with its open bug.
OPEN: dict[Check, str] = {}
SHOWN = 5


def applies(check: Check, evidence: Evidence) -> bool:
    """Only the plain form has trials."""
    if check in (check_outages.a_standby_takes_over, check_streams.a_webhook_goes_on_after_a_takeover):
        return evidence.plan.has_standbys
    if check is check_outages.commits_outlast_their_gateway:
        return bool(evidence.plan.gateways)
    if check is check_outages.a_destroyed_machine_stops_no_node:
        return evidence.plan.doomed is not None
    return evidence.plan.form == PLAIN or check.__module__ != check_trials.__name__


def missing(evidence: Evidence) -> list[str]:
    """The honest nodes and the hubs whose final books are in no record."""
    names = [node.name for node in evidence.plan.honest] + list(evidence.plan.hubs)
    return [name for name in names if name not in evidence.books | evidence.ledgers]


def judge(evidence: Evidence) -> bool:
    if absent := missing(evidence):
        print(f"FAIL  the records lack the final books of {', '.join(absent)}")
        for check in (
            check_orders.no_process_dies_of_itself,
            check_orders.the_network_recovers,
        ):
            _report(check, evidence)
        return False
    _summarise(evidence)
    passed = [_report(check, evidence) for check in CHECKS if applies(check, evidence)]
    return all(passed)


def _report(check: Check, evidence: Evidence) -> bool:
    failures = list(check(evidence))
    count = f": {len(failures)}" if failures else ""
    word, bug = ("open", f" ({OPEN[check]})") if check in OPEN else ("FAIL" if failures else "ok", "")
    print(f"{word:5} {CHECKS[check]:4} {check.__name__}{count}{bug}")
    for failure in failures[:SHOWN]:
        print(f"{'':11}{failure}")
    return not failures or check in OPEN


def _summarise(evidence: Evidence) -> None:
    plan = evidence.plan
    print(f"seed {plan.seed}: {len(plan.processes)} processes on {len(plan.hosts)} machines")
    for kind in ("payment", "payout", "deposit"):
        results = [case.result or {"state": "refused"} for case in evidence.cases_of(kind)]
        _count(f"{kind}s", [state_of(result) for result in results])
    large = [
        result for case, result in evidence.payments() if Decimal(case.body["amount"]) > worth(CAP, case.node.home)
    ]
    _count("payments larger than a lane's cap", [result["state"] for result in large])
    for payee, what in ((SHOP, "over STREAM"), (WALLET, "to a wallet outside"), (STORE, "to an invoice's URL")):
        states = [result["state"] for case, result in evidence.payments() if case.order["payee"] == payee]
        _count(f"payments {what}", states)
    _count("packets from BTP clients", [event["outcome"] or "unanswered" for event in evidence.of("packet answer")])
    hooked = [(request["node"], event["id"]) for request in evidence.of("webhook") for event in request["events"]]
    print(f"{len(set(hooked))} events by webhook, and {len(hooked) - len(set(hooked))} repeats")
    _count("payments that were cancelled", [r["state"] for _, r in evidence.payments() if r.get("cancelled")])
    remittances = check_remittances.remittances(evidence).values()
    _count("remittances", [status_of(it) or f"{it['state']} before any status" for it in remittances])
    _count("firm quotes", [event["quote"]["check"]["result"] for event in evidence.of("firm quote")])
    _count("reviews", [review["state"] for review in evidence.reviews])
    _count("invoices", [event["invoice"]["state"] for event in evidence.of("invoice")])
    _count("refunds", [r["state"] for node in evidence.books for r in evidence.history(node, "sent", BILLER)])
    memos = [case for case in evidence.cases_of("payout") if "memo" in case.body]
    _count("payouts to other nodes", [case.last_state for case in memos])
    if waits := sorted(event["seconds"] for event in evidence.of("takeover")):
        print(f"{len(waits)} losses of an instance: the longest wait for service was {waits[-1]:.1f} s")
        _count("handovers", [f"with code {event['code']}" for event in evidence.of("handover")])
    if plan.gateways:
        print(f"gateways carried {check_outages.gateway_share(evidence):.0%} of their users' bytes for mirrors")
    if plan.doomed is not None:
        lost_at = check_outages.destruction(evidence) - min(event["t"] for event in evidence.of("traffic"))
        wait = max(check_outages.waits_after_destruction(evidence).values())
        print(f"a machine was lost for good after {lost_at:.0f} s, and every node had paid again {wait:.1f} s later")
    print(f"{len(evidence.of('shut'))} closings and freezes of an account")
    _count("faults", [event["fault"] for event in evidence.of("fault")])
    answers = [answer for event in evidence.of("overfill") for answer in event["answers"]]
    _count("packets sent to overfill the caps", [code for code, _ in answers])
    starts = [event["index"] for event in evidence.of("start")]
    print(f"{len(starts) - len(set(starts))} restarts of a whole machine")
    stalled = sum(event["seconds"] for event in evidence.of("lag"))
    print(f"the checker and its proxies stalled for {stalled:.1f} s in all")
    share, lane = max(
        (loss / sum(lane.node.limits(lane.peer, lane.method)), str(lane)) for lane, loss in check_lanes.losses(evidence)
    )
    print(f"the worst loss is {share:.0%} of the bound, on {lane}")


def _count(what: str, names: list[str]) -> None:
    counts = ", ".join(f"{n} {name}" for name, n in sorted(Counter(names).items()))
    print(f"{len(names)} {what}: {counts}")
