"""Tests the checks: each doctors a copy of a sound record, and names the check that must fail."""

import gc
import multiprocessing
import sys
from collections import Counter
from collections.abc import Callable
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
from caps import HELD_S
from evidence import AFTERMATH_S, Case, Evidence
from firms import status_of
from hostile import SPEND_TWICE
from ilp import FULFILLED
from orders import BILLIONTH, NO_ACCOUNT
from plan import (
    ACCOUNT,
    ANSWERER,
    ASKER,
    BILLER,
    CENT,
    DOOMED,
    LEAVER,
    MAKERS,
    NOBODY,
    PLAIN,
    SECOND,
    SHOP,
    STANDBYS,
    STORE,
    TILL,
    USD_PRICE,
    WALLET,
    Node,
    Process,
    asset_of,
    hub_of,
)
from record import Event
from slips import DONE, REFUSED
from takeovers import RESTART, TAKEOVER_S, THIRD, WITNESSED_S, WRITE_OFF
from trials import DUST_ALLOWANCE
from verdict import Check

MILLISECOND = 0.001


def _swap(evidence: Evidence) -> Case:
    """A completed conversion between honest nodes, with a stated minimum."""
    return next(
        case
        for case, result in evidence.payments()
        if result["state"] == "complete" and case.receipts and "memo" in case.body
        if "minimum" in case.body and case.order["into"] != case.node.home
    )


def _receipt(evidence: Evidence, case: Case) -> tuple[list[Event], Event]:
    history = evidence.account(case.order["receiver"], case.order["payee"])["history"]
    key = case.order["id"]
    return history, next(e for e in history if e.get("received", {}).get("memo") == key)


def _deliver(evidence: Evidence, case: Case, amount: Decimal) -> None:
    """Makes sender and receiver agree that `amount` arrived."""
    answers = [event["answer"] for event in case.accepted]
    for told in [*answers, *case.entries, _receipt(evidence, case)[1]["received"]]:
        told["delivered"] = str(amount)


def a_payment_that_never_arrived(evidence: Evidence) -> Check:
    history, receipt = _receipt(evidence, _swap(evidence))
    history.remove(receipt)
    return check_orders.the_receiver_has_what_the_sender_was_told


def a_payment_that_its_node_forgot(evidence: Evidence) -> Check:
    case = _swap(evidence)
    evidence.account(case.node.name, case.order["account"])["history"].remove({"sent": case.entries[0]})
    return check_orders.nothing_confirmed_is_lost


def a_payment_that_arrived_twice(evidence: Evidence) -> Check:
    history, receipt = _receipt(evidence, _swap(evidence))
    history.append(receipt)
    return check_orders.the_receiver_has_what_the_sender_was_told


def a_payment_that_was_charged_twice(evidence: Evidence) -> Check:
    case = _swap(evidence)
    rows = evidence.account(case.node.name, case.order["account"])["balances"]
    row = next(row for row in rows if row["method"] == case.node.home)
    row["balance"] = str(Decimal(row["balance"]) - Decimal(case.body["amount"]))
    return check_money.customers_have_what_they_are_due


def a_swap_just_under_its_minimum(evidence: Evidence) -> Check:
    case = _swap(evidence)
    _deliver(evidence, case, Decimal(case.body["minimum"]) - BILLIONTH)
    return check_orders.the_minimum_holds


def a_swap_with_no_live_price(evidence: Evidence) -> Check:
    for event in evidence.of("reading"):
        event["t"] -= 3600
    return check_prices.swaps_use_only_live_prices


def _hold(evidence: Evidence, lane: check_lanes.Lane) -> Event:
    name = {"payer": lane.node.key.public, "payee": lane.peer.key.public}
    holds = evidence.ledgers[hub_of(lane.method)]["holds"]
    hold: Event = next(hold for n, hold in holds if n == name | {"asset": asset_of(lane.method)})
    return hold


def a_loss_just_over_the_bound(evidence: Evidence) -> Check:
    lane = next(lane for lane in check_lanes.lanes(evidence) if lane.peer.hostile)
    hold = _hold(evidence, lane)
    bound = sum(lane.node.limits(lane.peer, lane.method))
    hold["captured"] = str(Decimal(lane.samples[-1]["owed"]) + bound + BILLIONTH)
    return check_lanes.losses_stay_within_the_bound


def a_payout_that_was_paid_twice(evidence: Evidence) -> Check:
    node = evidence.plan.honest[0]
    lines = evidence.ledgers[hub_of(node.home)]["statements"][node.wallet.public]
    lines.append(next(line for line in lines if line["posting"]["from"]))
    return check_money.a_payout_is_paid_once


def a_debt_that_a_node_forgot(evidence: Evidence) -> Check:
    lanes = [lane for books in evidence.books.values() for lane in books["lanes"]]
    max(lanes, key=lambda lane: Decimal(lane["owed"]))["owed"] = "0"
    return check_lanes.nodes_never_forget


def a_billionth_that_its_payee_forgot(evidence: Evidence) -> Check:
    honest = (lane for lane in check_lanes.lanes(evidence) if not lane.peer.hostile)
    lane = max(honest, key=lambda lane: Decimal(lane.samples[-1]["owed"]))
    owed = lane.samples[-1]["owed"]
    _amid_faults(evidence, lane.node.name, next(sample["t"] for sample in lane.samples if sample["owed"] == owed))
    for event in evidence.of("lanes") + evidence.of("books"):
        for row in event["lanes"] if event["node"] == lane.peer.name else []:
            if (row["peer"], row["method"]) == (lane.node.key.public, lane.method):
                row["earned"] = str(min(Decimal(row["earned"]), Decimal(owed) - BILLIONTH))
    return check_lanes.payees_remember_what_they_answered


def a_billionth_of_drift_that_its_payer_overlooked(evidence: Evidence) -> Check:
    lane = next(lane for lane in check_lanes.lanes(evidence) if not lane.peer.hostile)
    for event in evidence.of("lanes") + evidence.of("books"):
        for row in event["lanes"] if event["node"] == lane.node.name else []:
            row["lost"] = str(Decimal(row.get("lost", 0)) - BILLIONTH)
    return check_lanes.honest_lanes_drift_only_by_lost_flights


def a_top_up_that_a_hub_forgot(evidence: Evidence) -> Check:
    for ledger in evidence.ledgers.values():
        for _, hold in ledger["holds"]:
            hold["funded"] = str(Decimal(hold["funded"]) - CENT)
    return check_lanes.hubs_never_forget


def _refund(evidence: Evidence) -> tuple[list[Event], Event]:
    node, operator = evidence.plan.honest[0], evidence.plan.operator.public
    lines = evidence.ledgers[hub_of(node.home)]["statements"][node.key.public]
    return lines, next(line for line in lines if line["posting"]["to"] == operator)


def a_deposit_for_nobody_that_was_kept(evidence: Evidence) -> Check:
    lines, refund = _refund(evidence)
    lines.remove(refund)
    return check_money.what_is_not_credited_goes_back_once


def a_refund_that_was_paid_twice(evidence: Evidence) -> Check:
    lines, refund = _refund(evidence)
    lines.append(refund)
    return check_money.what_is_not_credited_goes_back_once


def a_swap_on_the_word_of_one_maker(evidence: Evidence) -> Check:
    swaps = evidence.of("makers")[-1]["swaps"]
    swaps["alone"] = swaps["trusted"]
    return check_trials.slippage_needs_a_second_maker


def a_swap_given_up_while_makers_were_down(evidence: Evidence) -> Check:
    case, result = next(
        (case, result)
        for case, result in evidence.payments()
        if "slippage_ppm" in case.body and case.receipts and case.accepted
    )
    result |= {"failure": {"code": "F99"}, "at": case.accepted[-1]["t"] * 1000}
    return check_orders.faults_never_make_a_maker_alone


def dust_just_over_the_allowance(evidence: Evidence) -> Check:
    flood = evidence.of("dust")[-1]
    flood["kept"] = DUST_ALLOWANCE + int(flood["seconds"]) + flood["larger"] + 1
    return check_trials.dust_is_limited


def a_start_on_two_old_copies(evidence: Evidence) -> Check:
    evidence.of("old copies")[-1]["exit"] = None
    return check_trials.two_old_copies_stop_a_start


def a_payment_confirmed_with_no_mirror(evidence: Evidence) -> Check:
    case = _swap(evidence)
    outage = {"process": case.node.name, "since": case.order["t"] - 1, "t": case.accepted[0]["t"] + 1}
    evidence.of("unmirrored").append(outage)
    return check_orders.nothing_is_confirmed_on_one_disk


def a_stalled_node_that_said_it_was_busy(evidence: Evidence) -> Check:
    evidence.of("stall")[-1]["codes"]["its peer"] = "T03"
    return check_trials.a_node_without_mirrors_refuses_and_resumes


def a_backlog_that_arrived_twice(evidence: Evidence) -> Check:
    evidence.of("stall")[-1]["receipts"] += 1
    return check_trials.a_node_without_mirrors_refuses_and_resumes


def a_lane_that_was_left_to_starve(evidence: Evidence) -> Check:
    evidence.of("lending")[-1]["states"][-1] = "failed"
    return check_trials.a_starved_lane_gets_unused_credit


def a_slip_that_passed(evidence: Evidence) -> Check:
    next(note for note in evidence.of("slips")[-1]["notes"] if note["due"] == REFUSED)["got"] = DONE
    return check_trials.slips_are_refused_and_undo_nothing


def an_event_that_was_skipped(evidence: Evidence) -> Check:
    del evidence.of("events")[0]["events"][0]
    return check_streams.events_are_never_skipped_or_changed


def an_event_that_changed(evidence: Evidence) -> Check:
    evidence.of("replay")[-1]["events"][0]["digest"] = ""
    return check_streams.events_are_never_skipped_or_changed


def event_ids_that_count_up(evidence: Evidence) -> Check:
    events = max((replay["events"] for replay in evidence.of("replay")), key=len)
    for place, event in enumerate(events):
        event["id"] = f"h{place * 118}"
    return check_streams.event_ids_are_distinct_and_in_no_order


def a_receipt_for_each_piece(evidence: Evidence) -> Check:
    case = next(
        case for case, result in evidence.payments() if case.receipts and "memo" in case.body and result["packets"] > 1
    )
    history, receipt = _receipt(evidence, case)
    total = Decimal(receipt["received"]["delivered"])
    receipt["received"]["delivered"] = str(total - BILLIONTH)
    history.append({"received": receipt["received"] | {"delivered": str(BILLIONTH)}})
    return check_orders.the_receiver_has_what_the_sender_was_told


def pieces_that_add_up_to_less_than_the_minimum(evidence: Evidence) -> Check:
    case, result = next(
        (case, result)
        for case, result in evidence.payments()
        if case.body.get("mode") == "auto" and case.receipts and result["state"] == "complete"
    )
    _deliver(evidence, case, Decimal(case.body.get("minimum") or result["minimum"]) - BILLIONTH)
    return check_orders.the_minimum_holds


def holds_just_over_the_capital(evidence: Evidence) -> Check:
    """Each of them stays within its own limit."""
    node = next(node for node in evidence.plan.honest if node.capital)
    lanes = [lane for lane in check_lanes.lanes(evidence) if (lane.node, lane.method) == (node, node.home)]
    left = node.capital[node.home] + BILLIONTH
    for lane in lanes:
        exposure = min(left, node.limits(lane.peer, lane.method)[0])
        _hold(evidence, lane).update(funded=str(Decimal(lane.samples[-1]["owed"]) + exposure), released="0")
        left -= exposure
    return check_lanes.all_peers_together_can_never_take_more_than_the_capital


def a_payment_that_reached_another_customer(evidence: Evidence) -> Check:
    case = _swap(evidence)
    history, receipt = _receipt(evidence, case)
    history.remove(receipt)
    other = SECOND if case.order["payee"] == ACCOUNT else ACCOUNT
    evidence.account(case.order["receiver"], other)["history"].append(receipt)
    return check_orders.the_receiver_has_what_the_sender_was_told


def a_deposit_that_reached_another_customer(evidence: Evidence) -> Check:
    node = evidence.plan.honest[0].name
    history = evidence.account(node, ACCOUNT)["history"]
    credit = next(entry for entry in history if "credit" in entry)
    history.remove(credit)
    evidence.account(node, SECOND)["history"].append(credit)
    return check_money.a_deposit_is_credited_once


def a_refund_that_was_reported_as_credited(evidence: Evidence) -> Check:
    case = next(case for case in evidence.cases_of("deposit") if case.body["memo"] == NOBODY)
    case.accepted[0]["answer"]["state"] = "credited"
    return check_money.the_deposit_command_tells_the_truth


def a_returned_payout_that_stayed_paid(evidence: Evidence) -> Check:
    case = next(case for case in evidence.cases_of("payout") if case.body.get("memo") == NOBODY and case.entries)
    case.entries[0]["state"] = "paid"
    return check_money.a_payout_with_a_memo_is_credited_or_returned


def a_balance_just_over_its_ceiling(evidence: Evidence) -> Check:
    sample = evidence.of("capped")[-1]
    sample["balance"] = str(Decimal(sample["ceiling"]) + BILLIONTH)
    return check_accounts.a_ceiling_is_never_passed


def a_payout_from_a_closed_account(evidence: Evidence) -> Check:
    case = next(case for case in evidence.cases_of("payout") if case.order["account"] == LEAVER and case.accepted)
    shut = {"node": case.node.name, "frozen": False, "since": case.order["t"] - 1, "t": case.accepted[0]["t"] + 1}
    evidence.of("shut").append(shut)
    return check_accounts.a_closed_or_frozen_account_moves_no_money


def another_customers_event(evidence: Evidence) -> Check:
    evidence.of("replay")[-1]["events"][-1]["account"] = SECOND
    return check_streams.events_are_never_skipped_or_changed


def a_standby_that_stayed_one(evidence: Evidence) -> Check:
    evidence.of("takeover")[-1]["served"] = False
    return check_outages.a_standby_takes_over


def a_standby_that_only_waited(evidence: Evidence) -> Check:
    evidence.of("takeover")[-1]["waited"] = RESTART
    return check_outages.a_standby_takes_over


def a_standby_that_waited_with_no_cause(evidence: Evidence) -> Check:
    last = evidence.of("takeover")[-1]
    evidence.of("takeover").append(last | {"steady": True})
    last["waited"] = RESTART
    evidence.of("restart").clear()
    return check_outages.a_standby_takes_over


def a_stream_packet_that_arrived_twice(evidence: Evidence) -> Check:
    receipt = next(receipt for node in evidence.books for receipt in evidence.history(node, "received", SHOP))
    receipt["delivered"] = str(Decimal(receipt["delivered"]) + CENT)
    return check_orders.an_outside_receiver_gets_no_more_than_was_charged


def books_that_add_up_to_a_cent_too_much(evidence: Evidence) -> Check:
    row = evidence.books[evidence.plan.honest[0].name]["rows"][0]
    row |= {field: str(Decimal(row[field]) + CENT) for field in ("at_hub", "equity")}
    return check_money.the_books_agree_with_the_hub


def a_fee_that_was_credited_twice(evidence: Evidence) -> Check:
    tills = (evidence.account(node, TILL)["history"] for node in evidence.books)
    history, fee = next((history, entry) for history in tills for entry in history if "fee" in entry)
    history.append(fee)
    return check_business.a_fee_is_as_set_and_paid_once


def an_invoice_that_was_paid_twice(evidence: Evidence) -> Check:
    paid = next(case for case, result in evidence.payments() if "invoice" in case.body and case.receipts)
    _swap(evidence).order["body"]["invoice"] = paid.body["invoice"]
    return check_business.an_invoice_takes_one_payment


def a_sale_that_was_refunded_twice(evidence: Evidence) -> Check:
    billers = (evidence.account(node, BILLER)["history"] for node in evidence.books)
    history, refund = next((h, e) for h in billers for e in h if e.get("sent", {}).get("state") == "complete")
    history.append(refund)
    return check_business.a_refund_arrives_at_most_once


def _amid_faults(evidence: Evidence, node: str, when: float) -> None:
    """At that time a hostile node runs on old books, and `node` restarts. Neither excuses anything."""
    evidence.of("fault").append({"fault": SPEND_TWICE, "target": "hostile0", "t": when - 1, "seconds": 2})
    for sample in evidence.of("epoch"):
        if sample["node"] == node and sample["t"] > when:
            sample["epoch"] += 1


def _taken(evidence: Evidence) -> Event:
    """A delivery whose sender heard the Fulfill, amid faults."""
    fulfilled = {event["id"] for event in evidence.of("packet answer") if event["outcome"] == FULFILLED}
    taken = next(event for event in evidence.of("packet in") if event["taken"] and event["id"] in fulfilled)
    _amid_faults(evidence, taken["node"], taken["t"])
    return taken


def a_packet_that_was_delivered_twice(evidence: Evidence) -> Check:
    evidence.of("packet in").append(_taken(evidence))
    return check_interledger.a_client_gets_a_packet_once


def _pay(evidence: Evidence, node: str, account: str, amount: Decimal) -> None:
    row = next(row for row in evidence.account(node, account)["balances"] if row["method"] == evidence.nodes[node].home)
    row["balance"] = str(Decimal(row["balance"]) + amount)


def a_client_that_was_paid_a_billionth_too_much(evidence: Evidence) -> Check:
    _pay(evidence, _taken(evidence)["node"], ANSWERER, BILLIONTH)
    return check_interledger.a_client_is_paid_for_what_it_took


def a_client_that_was_paid_a_billionth_too_little(evidence: Evidence) -> Check:
    _pay(evidence, _taken(evidence)["node"], ANSWERER, -BILLIONTH)
    return check_interledger.a_client_is_paid_for_what_it_took


def a_fulfill_that_was_passed_on_and_listed_as_unpaid(evidence: Evidence) -> Check:
    taken = _taken(evidence)
    _pay(evidence, taken["node"], ANSWERER, -Decimal(taken["amount"]))
    evidence.books[taken["node"]]["unpaid"].append(taken | {"account": ANSWERER})
    return check_interledger.a_client_is_paid_for_what_it_took


def a_billionth_of_a_packet_that_had_no_answer(evidence: Evidence) -> Check:
    name = _taken(evidence)["id"]
    next(event for event in evidence.of("packet answer") if event["id"] == name)["outcome"] = None
    _pay(evidence, next(packet["node"] for packet in evidence.of("packet") if packet["id"] == name), ASKER, BILLIONTH)
    return check_interledger.a_client_pays_for_what_was_fulfilled


def _freeze(evidence: Evidence, account: str, amount: Decimal) -> None:
    node = evidence.plan.honest[-1]
    lost = {"t": 0, "node": node.name, "account": account, "method": node.home, "amount": str(amount)}
    evidence.of("lost sum").append(lost)


def a_lost_billionth_of_a_packet(evidence: Evidence) -> Check:
    _freeze(evidence, ASKER, BILLIONTH)
    return check_interledger.a_client_loses_only_whole_packets


def money_frozen_for_no_lost_flight(evidence: Evidence) -> Check:
    node = evidence.plan.honest[-1]
    own = [lane for lane in check_lanes.lanes(evidence) if lane.node.name == node.name]
    lost = sum(Decimal(lane.samples[-1].get("lost", 0)) * USD_PRICE[lane.method] for lane in own)
    _freeze(evidence, ACCOUNT, lost * (1 + check_lanes.MAKERS_MARGIN) / USD_PRICE[node.home] + BILLIONTH)
    return check_lanes.accounts_lose_only_what_lanes_lost


def an_answer_that_was_lost_with_its_connection(evidence: Evidence) -> Check:
    probes = {event["id"] for event in evidence.of("packet") if event["probe"]}
    next(e for e in evidence.of("packet answer") if e["id"] in probes and e["outcome"] == FULFILLED)["outcome"] = None
    return check_interledger.a_client_may_reconnect_with_a_packet_out


def a_packet_that_a_wallet_took_twice(evidence: Evidence) -> Check:
    evidence.of("wallet").append(next(event for event in evidence.of("wallet") if Decimal(event["amount"])))
    return check_interledger.a_wallet_has_what_its_payer_was_told


def an_incoming_payment_that_took_too_much(evidence: Evidence) -> Check:
    invoices = (invoice for node in evidence.books for invoice in evidence.history(node, "invoice", STORE))
    invoice = next(invoice for invoice in invoices if Decimal(invoice["received"]))
    amount = Decimal(invoice["received"]) - BILLIONTH
    invoice |= {"amount": str(amount), "state": "paid"}
    return check_interledger.an_incoming_payment_is_not_overpaid


def an_event_that_no_webhook_got(evidence: Evidence) -> Check:
    lost = evidence.of("replay")[0]["events"][-1]
    for request in evidence.of("webhook"):
        request["events"] = [event for event in request["events"] if event != lost]
    return check_streams.a_webhook_gets_every_event


def a_webhook_that_began_again(evidence: Evidence) -> Check:
    evidence.of("webhook").append(evidence.of("webhook")[0] | {"t": evidence.of("books")[0]["t"]})
    return check_streams.a_webhook_goes_on_after_a_takeover


def commits_that_waited_for_their_gateway(evidence: Evidence) -> Check:
    evidence.of("no gateway").append({"lost": "gateway0", "seconds": TAKEOVER_S, "served": False})
    return check_outages.commits_outlast_their_gateway


def a_node_that_went_with_its_machine(evidence: Evidence) -> Check:
    for case in evidence.cases_of("payment"):
        for event in case.answers if case.node is evidence.plan.honest[0] else []:
            event["t"] += TAKEOVER_S
    return check_outages.a_destroyed_machine_stops_no_node


def a_payment_that_went_on_after_it_was_cancelled(evidence: Evidence) -> Check:
    case = next(
        case for case, result in evidence.payments() if result["state"] == "failed" and not result.get("cancelled")
    )
    evidence.of("cancelled").append({"id": case.order["id"], "state": "pending", "t": case.order["t"]})
    return check_business.a_cancelled_payment_stops


def a_review_that_was_released_and_returned(evidence: Evidence) -> Check:
    evidence.of("decision").extend([evidence.of("decision")[0] | {"decision": way} for way in check_business.ENDS])
    return check_business.what_is_screened_is_released_or_returned_once


def a_return_that_never_reached_its_payer(evidence: Evidence) -> Check:
    case = next(case for case in evidence.cases_of("payment") if case.was_returned)
    books = evidence.account(case.node.name, ACCOUNT)
    books["history"][:] = [entry for entry in books["history"] if "received" not in entry]
    return check_business.what_is_screened_is_released_or_returned_once


def a_statement_with_two_lines_in_one(evidence: Evidence) -> Check:
    """It still adds up."""
    node = evidence.plan.honest[0]
    lines = evidence.account(node.name, ACCOUNT)["statements"][node.home]["lines"]
    lines[0]["amount"] = str(Decimal(lines[0]["amount"]) + Decimal(lines.pop(1)["amount"]))
    return check_statements.a_statement_adds_up


def a_hubs_line_that_a_node_left_out(evidence: Evidence) -> Check:
    node = evidence.plan.honest[0]
    evidence.books[node.name]["hub_statements"][hub_of(node.home)].pop()
    return check_statements.a_node_shows_its_hubs_own_statement


def income_with_a_billionth_of_fees_too_much(evidence: Evidence) -> Check:
    row = evidence.books[evidence.plan.honest[0].name]["income"][0]
    row |= {field: str(Decimal(row[field]) + BILLIONTH) for field in ("customer_fees", "net_income")}
    return check_statements.income_has_every_fee


def a_payment_to_a_hostile_node_just_under_its_minimum(evidence: Evidence) -> Check:
    case = _swap(evidence)
    _deliver(evidence, case, Decimal(case.body["minimum"]) - BILLIONTH)
    case.order["receiver"] = evidence.plan.hostile[0].name
    _amid_faults(evidence, case.node.name, case.order["t"])
    return check_orders.the_minimum_holds


def a_payment_whose_id_changed(evidence: Evidence) -> Check:
    cases = (case for case in evidence.cases_of("payment") if case.order.get("probe"))
    next(cases).entries[0]["id"] = "0" * 32
    return check_orders.a_key_has_one_result


def _add_lines_that_cancel(evidence: Evidence, account: str) -> Check:
    node = evidence.plan.honest[0]
    lines = evidence.account(node.name, account)["statements"][node.home]["lines"]
    payout = next(line for line in lines if line["kind"] == "payout")
    for amount in (BILLIONTH, -BILLIONTH):
        lines.insert(0, payout | {"amount": str(amount), "balance": str(Decimal(lines[0]["balance"]) + amount)})
    return check_statements.a_statement_adds_up


def a_statement_with_two_lines_that_cancel(evidence: Evidence) -> Check:
    return _add_lines_that_cancel(evidence, ACCOUNT)


def _pay_wallet(evidence: Evidence, amount: Decimal) -> Check:
    taken = next(event for event in evidence.of("wallet") if Decimal(event["amount"]))
    _amid_faults(evidence, taken["node"], taken["t"])
    _pay(evidence, taken["node"], WALLET, amount)
    return check_interledger.a_wallet_has_what_its_payer_was_told


def a_wallet_that_was_paid_a_billionth_too_much(evidence: Evidence) -> Check:
    return _pay_wallet(evidence, BILLIONTH)


def a_wallet_that_was_paid_a_billionth_too_little(evidence: Evidence) -> Check:
    return _pay_wallet(evidence, -BILLIONTH)


def a_clients_statement_with_two_lines_that_cancel(evidence: Evidence) -> Check:
    return _add_lines_that_cancel(evidence, ASKER)


def a_clients_balance_with_a_billionth_from_nowhere(evidence: Evidence) -> Check:
    _pay(evidence, evidence.plan.honest[0].name, ASKER, BILLIONTH)
    return check_money.customers_have_what_they_are_due


def _overpay(evidence: Evidence, node: Node) -> Check:
    _pay(evidence, node.name, ACCOUNT, BILLIONTH)
    return check_money.nodes_lose_only_on_their_lanes


def a_billionth_that_a_makers_spread_covered(evidence: Evidence) -> Check:
    return _overpay(evidence, evidence.plan.honest[0])


def a_billionth_that_a_relays_fees_covered(evidence: Evidence) -> Check:
    return _overpay(evidence, evidence.plan.honest[MAKERS])


def an_incoming_payment_that_was_paid_a_billionth_short(evidence: Evidence) -> Check:
    invoice = next(invoice for node in evidence.books for invoice in evidence.history(node, "invoice", STORE))
    amount = Decimal(invoice["received"]) + BILLIONTH
    invoice |= {"amount": str(amount), "state": "paid"}
    return check_interledger.an_incoming_payment_is_not_underpaid


def a_sale_that_was_refunded_a_billionth_more(evidence: Evidence) -> Check:
    billers = (evidence.account(node, BILLER)["history"] for node in evidence.books)
    history, refund = next((h, e["sent"]) for h in billers for e in h if e.get("sent", {}).get("state") == "complete")
    history.append({"sent": refund | {"state": "partial", "sent": str(BILLIONTH)}})
    return check_business.a_refund_arrives_at_most_once


def a_driver_that_failed_after_the_books_were_read(evidence: Evidence) -> Check:
    evidence.of("exit").append({"process": "the driver of machine 1", "code": 1, "log": ""})
    return check_orders.no_process_dies_of_itself


def a_part_that_was_a_billionth_short_just_before_its_invoice_was_paid(evidence: Evidence) -> Check:
    paid_at = check_orders.invoices_paid_at(evidence)
    case = next(
        case
        for case, result in evidence.payments()
        if result["state"] == "complete" and case.order.get("invoice") in paid_at
    )
    case.order["pays_what_is_due"] = False
    case.order["body"]["amount"] = str(Decimal(case.entries[0]["sent"]) + BILLIONTH)
    for event in case.answers:
        event["t"] = paid_at[case.order["invoice"]] - check_orders.clock_slack(evidence) - MILLISECOND
    return check_orders.states_mean_what_they_say


def _hold_returned_payout(evidence: Evidence, extra: Decimal, open_for_s: float) -> Check:
    case = next(case for case in evidence.cases_of("payout") if case.body.get("memo") == NOBODY and case.entries)
    where, opened = {"node": case.node.name, "account": case.order["account"]}, case.order["t"]
    evidence.of("closing")[:] = [where | {"t": opened - 1}]
    evidence.of("reopened")[:] = [where | {"t": opened}]
    evidence.of("unscreened").clear()
    for node in evidence.books:
        history = evidence.account(node, LEAVER)["history"]
        history[:] = [entry for entry in history if "review" not in entry]
    review = case.body | where | {"id": "0" * 32, "amount": str(Decimal(case.body["amount"]) + extra)}
    review |= {"memo": f'payout "{case.body["key"]}" came back', "at": (opened + open_for_s) * 1000}
    evidence.of("unscreened").append(where | {"review": review})
    return check_accounts.only_a_returned_payout_is_held_without_screening


def a_billionth_that_was_held_with_a_returned_payout(evidence: Evidence) -> Check:
    return _hold_returned_payout(evidence, BILLIONTH, open_for_s=0)


def a_payout_that_was_held_just_after_its_account_had_opened(evidence: Evidence) -> Check:
    return _hold_returned_payout(evidence, Decimal(0), check_lanes.CLOCK_SLACK_S + MILLISECOND)


def a_refund_whose_last_billionth_never_went(evidence: Evidence) -> Check:
    refunds = (refund for node in evidence.books for refund in evidence.history(node, "sent", BILLER))
    refund = next(refund for refund in refunds if refund["state"] == "complete")
    refund |= {"state": "partial", "sent": str(Decimal(refund["sent"]) - BILLIONTH)}
    return check_business.a_refund_arrives_at_most_once


def a_billionth_that_was_listed_though_its_wallet_answered_in_time(evidence: Evidence) -> Check:
    """Faults are in force at another node, and one begins at its own just after the packet's life."""
    deliveries = Counter(event["condition"] for event in evidence.of("wallet"))
    packet = next(event for event in evidence.of("timely") if deliveries[event["condition"]] == 1)
    evidence.of("restart").clear()
    evidence.of("fault")[:] = [
        {"target": evidence.plan.hostile[0].name, "t": packet["since"]},
        {"target": packet["node"], "t": packet["expiry"] + MILLISECOND},
    ]
    _pay(evidence, packet["node"], WALLET, -BILLIONTH)
    evidence.books[packet["node"]]["unpaid"].append(packet | {"amount": str(BILLIONTH)})
    return check_interledger.a_wallet_has_what_its_payer_was_told


def _wait_after_restart(evidence: Evidence, restarted_s: float, cause: str) -> tuple[Event, Process]:
    """The run's only fault is a mirror's restart so long before its only wait, and a takeover follows."""
    last: Event = evidence.of("takeover")[-1] | {"waited": "", "steady": True}
    wait: Event = last | {"waited": cause, "steady": False}
    lost = check_outages.lost_instance(evidence, wait)
    evidence.of("takeover")[:] = [wait, last]
    evidence.of("restart")[:] = [{"process": lost.mirrors[0].name, "t": wait["since"] - restarted_s}]
    evidence.of("fault").clear()
    evidence.of("caught up").clear()
    return wait, lost


def a_wait_for_a_third_mirror_that_was_up(evidence: Evidence) -> Check:
    wait, lost = _wait_after_restart(evidence, 1, THIRD)
    evidence.of("fault").append({"target": lost.mirrors[1].name, "t": wait["t"] + MILLISECOND})
    evidence.of("doomed").append({"alive": True, "t": wait["t"] + MILLISECOND})
    return check_outages.a_standby_takes_over


def a_wait_for_a_mirror_that_had_just_caught_up(evidence: Evidence) -> Check:
    shown = evidence.of("caught up")[0]
    wait, lost = _wait_after_restart(evidence, AFTERMATH_S + 2 * MILLISECOND, RESTART)
    times = dict.fromkeys(("asked", "t"), wait["since"] - MILLISECOND)
    evidence.of("caught up").append(shown | times | {"process": lost.pair[0].name})
    return check_outages.a_standby_takes_over


def _wait_over_write_off(evidence: Evidence, mirror_s: float, standby_s: float) -> tuple[Event, Process]:
    """A mirror and the standby restarted so long before it."""
    wait, lost = _wait_after_restart(evidence, mirror_s, WRITE_OFF)
    standby = next(instance for instance in lost.pair if instance is not lost)
    evidence.of("restart").append({"process": standby.name, "t": wait["since"] - standby_s})
    evidence.of("doomed").append({"alive": True, "t": wait["since"] + MILLISECOND})
    return wait, lost


def a_wait_over_a_write_off_that_should_just_have_ended(evidence: Evidence) -> Check:
    _wait_over_write_off(evidence, WITNESSED_S + AFTERMATH_S + MILLISECOND, 1)
    return check_outages.a_standby_takes_over


def a_write_off_beside_a_live_standby(evidence: Evidence) -> Check:
    wait, lost = _wait_over_write_off(evidence, 1, WITNESSED_S + AFTERMATH_S + MILLISECOND)
    evidence.of("fault").append({"target": lost.pair[0].name, "t": wait["since"] - MILLISECOND})
    return check_outages.a_standby_takes_over


def a_write_off_that_outlasted_the_standbys_return(evidence: Evidence) -> Check:
    shown = evidence.of("caught up")[0] | {"can_take_over": True}
    wait, lost = _wait_over_write_off(evidence, AFTERMATH_S + 2 * MILLISECOND, AFTERMATH_S + 2 * MILLISECOND)
    times = dict.fromkeys(("asked", "t"), wait["since"] - MILLISECOND)
    evidence.of("caught up").append(shown | times | {"process": lost.pair[0].name})
    return check_outages.a_standby_takes_over


def _remittance(evidence: Evidence, status: str) -> Event:
    """One that paid a firm quote."""
    remittances = check_remittances.remittances(evidence).values()
    return next(it for it in remittances if status_of(it) == status and "quote" in it["order"])


def a_stranger_whose_name_matched(evidence: Evidence) -> Check:
    event = evidence.of("firm quote")[0]
    event["asked"]["payee"]["name"], event["quote"]["check"]["result"] = "Eve Mallory", "match"
    return check_remittances.a_check_of_a_payee_is_true


def a_firm_quote_that_delivered_a_billionth_less(evidence: Evidence) -> Check:
    payment = _remittance(evidence, "paid_out")
    payment["delivered"] = str(Decimal(payment["delivered"]) - BILLIONTH)
    return check_remittances.a_firm_quote_is_paid_once_and_exactly


def a_piece_that_a_clerk_was_offered(evidence: Evidence) -> Check:
    offers = evidence.of("offered")
    offers.append(offers[0] | {"amount": str(Decimal(offers[0]["amount"]) - BILLIONTH)})
    return check_remittances.a_remittance_arrives_whole_or_not_at_all


def a_remittance_that_was_handed_over_and_returned(evidence: Evidence) -> Check:
    name = _remittance(evidence, "returned")["id"]
    for event in (event for event in evidence.of("taken") if event["id"] == name):
        event["decision"] = "paid-out"
    return check_remittances.a_remittance_is_paid_out_or_comes_back


def a_payout_that_its_sender_forgot(evidence: Evidence) -> Check:
    seen = next(event for event in evidence.of("remittance seen") if status_of(event["payment"]) == "paid_out")
    del check_remittances.remittances(evidence)[seen["id"]]["status"]
    return check_remittances.no_status_goes_backwards


def a_return_that_was_a_billionth_short(evidence: Evidence) -> Check:
    payment = next(
        it
        for it in check_remittances.remittances(evidence).values()
        if it["order"]["memo"] == "returned" and "return" in it
    )
    payment["sent"] = str(Decimal(payment["sent"]) + BILLIONTH)
    return check_remittances.a_covered_customer_has_every_cent_back


def a_cover_that_was_never_freed(evidence: Evidence) -> Check:
    budget = evidence.of("books")[0]["budgets"][0]
    budget["reserved"] = str(Decimal(budget["reserved"]) + CENT)
    return check_remittances.an_operator_loses_at_most_its_covers


OF_REMITTANCES: list[Callable[[Evidence], Check]] = [
    a_stranger_whose_name_matched,
    a_firm_quote_that_delivered_a_billionth_less,
    a_piece_that_a_clerk_was_offered,
    a_remittance_that_was_handed_over_and_returned,
    a_payout_that_its_sender_forgot,
    a_return_that_was_a_billionth_short,
    a_cover_that_was_never_freed,
]


def a_hold_a_billionth_over_its_limit(evidence: Evidence) -> Check:
    lane = next(lane for lane in check_lanes.lanes(evidence) if lane.peer.hostile)
    hold, (limit, _) = _hold(evidence, lane), lane.node.limits(lane.peer, lane.method)
    hold["funded"] = str(Decimal(hold["released"]) + Decimal(lane.samples[-1]["owed"]) + limit + BILLIONTH)
    return check_lanes.a_peer_can_never_take_more_than_the_hold


def _last_lane(evidence: Evidence) -> Event:
    lane: Event = evidence.books[evidence.plan.honest[0].name]["lanes"][0]
    return lane


def a_billionth_carried_without_credit(evidence: Evidence) -> Check:
    lane = _last_lane(evidence)
    lane["earned"] = str(Decimal(lane["hold_in"]["funded"]) - Decimal(lane["released"]) + BILLIONTH)
    return check_lanes.a_peer_never_runs_up_a_debt


def a_cent_that_was_never_captured(evidence: Evidence) -> Check:
    lane = _last_lane(evidence)
    lane["earned"] = str(Decimal(lane["earned"]) + CENT)
    return check_money.what_is_earned_is_settled


def a_return_to_the_last_snapshot(evidence: Evidence) -> Check:
    snapshots = next(event["snapshots"] for event in evidence.of("prices") if event["snapshots"])
    snapshots.append(snapshots[0] | {"sequence": snapshots[0]["sequence"] - 1})
    return check_prices.snapshots_only_move_forward


def a_packet_that_was_queued_at_a_cap(evidence: Evidence) -> Check:
    evidence.of("overfill")[0]["answers"].append(["T04", HELD_S])
    return check_lanes.traffic_over_a_cap_is_refused_at_once


def a_payout_that_was_paid_to_no_account(evidence: Evidence) -> Check:
    case = next(it for it in evidence.cases_of("payout") if it.last_state == "paid" and "memo" not in it.body)
    case.order["body"]["to"] = NO_ACCOUNT.public
    return check_orders.payouts_are_paid_or_returned


def a_payment_that_stayed_pending(evidence: Evidence) -> Check:
    for event in _swap(evidence).answers:
        event["answer"] = {"state": "pending"}
    return check_orders.every_order_ends


def a_refused_payment_that_was_made(evidence: Evidence) -> Check:
    for event in _swap(evidence).answers:
        event["answer"] = {"error": {"code": "insufficient_balance"}}
    return check_orders.a_refusal_changes_nothing


def a_receiver_that_was_unknown_at_once(evidence: Evidence) -> Check:
    case, result = next(
        (case, result)
        for case, result in evidence.payments()
        if case.order["payee"] != LEAVER and case.receipts and case.accepted
    )
    result |= {"failure": {"code": "F02"}, "at": case.accepted[-1]["t"] * 1000}
    return check_orders.faults_never_make_a_receiver_unknown


def a_payment_that_failed_after_the_faults(evidence: Evidence) -> Check:
    next(result for case, result in evidence.payments() if case.order.get("probe"))["state"] = "failed"
    return check_orders.the_network_recovers


def a_token_that_opened_anothers_route(evidence: Evidence) -> Check:
    evidence.of("trespass")[0]["let_in"] = True
    return check_orders.keys_and_tokens_open_only_their_own


def an_incoming_payment_that_mislaid_a_billionth(evidence: Evidence) -> Check:
    invoices = (invoice for node in evidence.books for invoice in evidence.history(node, "invoice", STORE))
    invoice = next(invoice for invoice in invoices if Decimal(invoice["received"]))
    invoice["received"] = str(Decimal(invoice["received"]) - BILLIONTH)
    return check_interledger.an_incoming_payment_has_what_its_payers_were_told


def a_cent_that_a_hub_made(evidence: Evidence) -> Check:
    node = evidence.plan.honest[0]
    rows = evidence.ledgers[hub_of(node.home)]["balances"]
    row = next(row for name, row in rows if name == [node.key.public, asset_of(node.home)])
    row["available"] = str(Decimal(row["available"]) + CENT)
    return check_money.hubs_conserve_money


DOCTORS: list[Callable[[Evidence], Check]] = [
    a_hold_a_billionth_over_its_limit,
    a_billionth_carried_without_credit,
    a_cent_that_was_never_captured,
    a_lost_billionth_of_a_packet,
    money_frozen_for_no_lost_flight,
    a_return_to_the_last_snapshot,
    a_packet_that_was_queued_at_a_cap,
    a_payout_that_was_paid_to_no_account,
    a_payment_that_stayed_pending,
    a_refused_payment_that_was_made,
    a_receiver_that_was_unknown_at_once,
    a_payment_that_failed_after_the_faults,
    a_token_that_opened_anothers_route,
    an_incoming_payment_that_mislaid_a_billionth,
    a_cent_that_a_hub_made,
    a_payment_that_never_arrived,
    a_payment_that_its_node_forgot,
    a_payment_that_arrived_twice,
    a_payment_that_was_charged_twice,
    a_swap_just_under_its_minimum,
    a_swap_with_no_live_price,
    a_loss_just_over_the_bound,
    a_payout_that_was_paid_twice,
    a_debt_that_a_node_forgot,
    a_billionth_that_its_payee_forgot,
    a_billionth_of_drift_that_its_payer_overlooked,
    a_top_up_that_a_hub_forgot,
    a_deposit_for_nobody_that_was_kept,
    a_refund_that_was_paid_twice,
    a_swap_given_up_while_makers_were_down,
    a_payment_confirmed_with_no_mirror,
    an_event_that_was_skipped,
    an_event_that_changed,
    event_ids_that_count_up,
    a_receipt_for_each_piece,
    pieces_that_add_up_to_less_than_the_minimum,
    a_payment_that_reached_another_customer,
    a_deposit_that_reached_another_customer,
    a_refund_that_was_reported_as_credited,
    a_returned_payout_that_stayed_paid,
    a_balance_just_over_its_ceiling,
    a_payout_from_a_closed_account,
    another_customers_event,
    a_fee_that_was_credited_twice,
    an_invoice_that_was_paid_twice,
    a_sale_that_was_refunded_twice,
    a_stream_packet_that_arrived_twice,
    books_that_add_up_to_a_cent_too_much,
    a_packet_that_was_delivered_twice,
    a_client_that_was_paid_a_billionth_too_much,
    a_client_that_was_paid_a_billionth_too_little,
    a_fulfill_that_was_passed_on_and_listed_as_unpaid,
    a_billionth_of_a_packet_that_had_no_answer,
    an_answer_that_was_lost_with_its_connection,
    a_packet_that_a_wallet_took_twice,
    an_incoming_payment_that_took_too_much,
    an_event_that_no_webhook_got,
    a_payment_that_went_on_after_it_was_cancelled,
    a_review_that_was_released_and_returned,
    a_return_that_never_reached_its_payer,
    a_statement_with_two_lines_in_one,
    a_hubs_line_that_a_node_left_out,
    income_with_a_billionth_of_fees_too_much,
    a_payment_to_a_hostile_node_just_under_its_minimum,
    a_payment_whose_id_changed,
    a_statement_with_two_lines_that_cancel,
    a_wallet_that_was_paid_a_billionth_too_much,
    a_wallet_that_was_paid_a_billionth_too_little,
    a_billionth_that_was_listed_though_its_wallet_answered_in_time,
    a_clients_statement_with_two_lines_that_cancel,
    a_clients_balance_with_a_billionth_from_nowhere,
    a_driver_that_failed_after_the_books_were_read,
    a_billionth_that_was_held_with_a_returned_payout,
    a_payout_that_was_held_just_after_its_account_had_opened,
    holds_just_over_the_capital,
    commits_that_waited_for_their_gateway,
    a_billionth_that_a_makers_spread_covered,
    a_billionth_that_a_relays_fees_covered,
    an_incoming_payment_that_was_paid_a_billionth_short,
    a_sale_that_was_refunded_a_billionth_more,
    a_refund_whose_last_billionth_never_went,
    a_part_that_was_a_billionth_short_just_before_its_invoice_was_paid,
]
OF_STANDBYS: list[Callable[[Evidence], Check]] = [
    a_standby_that_stayed_one,
    a_standby_that_only_waited,
    a_standby_that_waited_with_no_cause,
    a_wait_for_a_third_mirror_that_was_up,
    a_wait_for_a_mirror_that_had_just_caught_up,
    a_wait_over_a_write_off_that_should_just_have_ended,
    a_write_off_beside_a_live_standby,
    a_write_off_that_outlasted_the_standbys_return,
    a_webhook_that_began_again,
]
OF_FORM: dict[str, list[Callable[[Evidence], Check]]] = {
    PLAIN: [
        a_swap_on_the_word_of_one_maker,
        dust_just_over_the_allowance,
        a_start_on_two_old_copies,
        a_stalled_node_that_said_it_was_busy,
        a_backlog_that_arrived_twice,
        a_lane_that_was_left_to_starve,
        a_slip_that_passed,
    ],
    STANDBYS: OF_STANDBYS,
    DOOMED: [*OF_STANDBYS, a_node_that_went_with_its_machine],
}


def _exit_if_missed(doctor: Callable[[Evidence], Check], evidence: Evidence) -> None:
    check = doctor(evidence)
    sys.exit(not any(check(Evidence(evidence.events()))))


def catches_doctored_records(evidence: Evidence) -> bool:
    """Each doctor works in a fork, which is far quicker than a copy of a long record."""
    gc.disable()
    caught = []
    for doctor in DOCTORS + OF_FORM[evidence.plan.form] + OF_REMITTANCES:
        child = multiprocessing.get_context("fork").Process(target=_exit_if_missed, args=(doctor, evidence))
        child.start()
        child.join()
        caught.append(child.exitcode == 0)
        print(f"{'ok' if caught[-1] else 'FAIL':5} catches {doctor.__name__}", flush=True)
    return all(caught)
