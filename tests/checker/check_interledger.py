"""Checks of BTP clients, of a wallet outside Tallow, and of Open Payments."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import ROUND_UP, Decimal

from check_money import moved_by_packets, total
from evidence import Evidence
from ilp import FULFILLED
from market import LARGEST_JUMP_PPM
from orders import BILLIONTH
from plan import ANSWERER, ASKER, CENT, CLIENTS, STORE, USD_PRICE, WALLET, Node
from record import Event

CODE_LENGTH = 3
# The share of its amount that an invoice takes too much from any sender at all.
MAX_SURPLUS = Decimal("0.1")


def _packets(evidence: Evidence) -> list[Event]:
    """Each has the `outcome` that its sender heard, if any, and the deliveries that its receiver `took`."""
    outcomes = {event["id"]: event["outcome"] for event in evidence.of("packet answer")}
    took: dict[str, list[Event]] = defaultdict(list)
    for event in evidence.of("packet in"):
        took[event["id"]] += [event] if event["taken"] else []
    return [p | {"outcome": outcomes.get(p["id"]), "took": took[p["id"]]} for p in evidence.of("packet")]


def _unpaid(evidence: Evidence, node: Node, account: str, taken: list[Event]) -> list[Event]:
    """Those that the node lists as unpaid, with what it says that it owes for each.

    No node can know of a Fulfill that did not reach it in time, so that is all that it can do for such a packet.
    """
    conditions = {delivery["condition"] for delivery in taken}
    listed = evidence.books[node.name]["unpaid"]
    return [packet for packet in listed if packet["account"] == account and packet["condition"] in conditions]


def _listed_for_no_cause(evidence: Evidence, node: Node, account: str, taken: list[Event]) -> Iterator[str]:
    """Only a late answer, a broken connection or a fault at that node, in the packet's life, can lose a Fulfill."""
    for condition, listed in Counter(it["condition"] for it in _unpaid(evidence, node, account, taken)).items():
        timely = [it for it in evidence.of("timely") if it["condition"] == condition]
        heard = [it for it in timely if not evidence.was_disturbed(node.committers, it["since"], it["expiry"])]
        if listed + len(heard) > sum(delivery["condition"] == condition for delivery in taken):
            yield f"{node.name} lists a packet as unpaid, though it had the Fulfill in time: {heard}"


def _is_a_sum_of(amount: Decimal, packets: list[Event]) -> bool:
    """Whether some of them come to just that. They are in whole cents, and bit N of `sums` stands for N cents."""
    sums = 1
    for packet in packets:
        sums |= sums << int(Decimal(packet["amount"]) / CENT)
    return amount >= 0 == amount % CENT and bool(sums >> int(amount / CENT) & 1)


def a_client_gets_a_packet_once(evidence: Evidence) -> Iterator[str]:
    """Only one that it has rejected may come again."""
    taken = set()
    for event in evidence.of("packet in"):
        if event["id"] in taken:
            yield f"the packet {event['id']} was delivered again"
        taken |= {event["id"]} if event["taken"] else set()
    for packet in _packets(evidence):
        takers, told = {event["node"] for event in packet["took"]}, packet["outcome"]
        unfounded = not takers if told == FULFILLED else told and len(told) != CODE_LENGTH
        if unfounded or takers - {packet["receiver"]}:
            yield f"the sender and the receiver disagree on {packet}"


def a_client_is_paid_for_what_it_took(evidence: Evidence) -> Iterator[str]:
    """Each packet once, at the amount that it was given, unless that very packet is listed as unpaid."""
    packets = [packet for packet in _packets(evidence) if packet["took"]]
    for node in evidence.plan.honest:
        taken = [p["took"][0] | {"outcome": p["outcome"]} for p in packets if p["receiver"] == node.name]
        unpaid = _unpaid(evidence, node, ANSWERER, taken)
        if (paid := moved_by_packets(evidence, node, ANSWERER)) != total(taken) - total(unpaid):
            yield f"{ANSWERER} at {node.name} took {total(taken)} and was paid {paid}, with {total(unpaid)} listed"
        for packet in _unpaid(evidence, node, ANSWERER, [it for it in taken if it["outcome"] == FULFILLED]):
            yield f"{node.name} passed on the Fulfill of {packet}, and did not pay for it"
        yield from _listed_for_no_cause(evidence, node, ANSWERER, taken)


def a_client_pays_for_what_was_fulfilled(evidence: Evidence) -> Iterator[str]:
    """A sender that heard nothing learns the outcome from its balance: all or nothing, of a packet that was taken."""
    packets = [packet for packet in _packets(evidence) if packet["took"]]
    for node in evidence.plan.honest:
        sent = [packet for packet in packets if packet["node"] == node.name]
        due = total(packet for packet in sent if packet["outcome"] == FULFILLED)
        unanswered = [packet for packet in sent if packet["outcome"] is None]
        if not _is_a_sum_of((paid := -moved_by_packets(evidence, node, ASKER)) - due, unanswered):
            amounts = [packet["amount"] for packet in unanswered]
            yield f"{ASKER} at {node.name} paid {paid}, for Fulfills of {due} and no answer to {amounts}"


def a_client_loses_only_whole_packets(evidence: Evidence) -> Iterator[str]:
    """What its account shows as `lost` is a sum of packets that it sent, and for which it got no Fulfill."""
    unfulfilled = [packet for packet in _packets(evidence) if packet["outcome"] != FULFILLED]
    for lost in evidence.of("lost sum"):
        sent = [packet for packet in unfulfilled if (packet["node"], ASKER) == (lost["node"], lost["account"])]
        if lost["account"] in CLIENTS and not _is_a_sum_of(Decimal(lost["amount"]), sent):
            yield f"no packets explain {lost}"


def a_client_may_reconnect_with_a_packet_out(evidence: Evidence) -> Iterator[str]:
    probes = [packet for packet in _packets(evidence) if packet["probe"]]
    for packet in probes:
        if packet["took"] and packet["outcome"] != FULFILLED:
            yield f"after the faults, the answer to {packet} was lost"
    for name in evidence.books.keys() - {packet["node"] for packet in probes if packet["outcome"] == FULFILLED}:
        yield f"no packet from {name} outlived a new connection"


def a_wallet_has_what_its_payer_was_told(evidence: Evidence) -> Iterator[str]:
    """Its node pays it for each packet that it took, or lists what is left of that very packet as unpaid."""
    totals: dict[str, Decimal] = defaultdict(Decimal)
    for event in evidence.of("wallet"):
        totals[event["to"]] += Decimal(event["amount"])
    for case in evidence.cases_of("payment"):
        told = Decimal((case.result or {}).get("delivered", 0))
        if case.order["payee"] == WALLET and told != totals[case.body["to"]]:
            yield f"{case.label} was told of {told}, and the wallet took {totals[case.body['to']]}"
    for node in evidence.plan.honest:
        took = [event for event in evidence.of("wallet") if event["node"] == node.name]
        unpaid = total(_unpaid(evidence, node, WALLET, took))
        if (paid := moved_by_packets(evidence, node, WALLET)) != total(took) - unpaid:
            yield f"{WALLET} at {node.name} took {total(took)} and was paid {paid}, with {unpaid} listed"
        yield from _listed_for_no_cause(evidence, node, WALLET, took)


def rounding_unit(method: str) -> Decimal:
    """The most that a billionth of any asset becomes in `method`. No payer can aim closer."""
    rate = max(USD_PRICE.values()) / USD_PRICE[method] * (1 + Decimal(LARGEST_JUMP_PPM) / 1_000_000) ** 2
    return (BILLIONTH * rate).quantize(BILLIONTH, ROUND_UP)


def _invoices(evidence: Evidence) -> Iterator[tuple[Node, Event, Decimal]]:
    """Each with what its payers were told had arrived."""
    told: dict[str, Decimal] = defaultdict(Decimal)
    for case, result in evidence.payments():
        told[case.order.get("invoice", "")] += Decimal(result["delivered"])
    for node in evidence.plan.honest:
        for invoice in evidence.history(node.name, "invoice", STORE):
            yield node, invoice, told[invoice["id"]]


def an_incoming_payment_has_what_its_payers_were_told(evidence: Evidence) -> Iterator[str]:
    """Payers share it. The last packet may bring one rounding unit more, which is dust and which the node keeps."""
    for node, invoice, told in _invoices(evidence):
        amount, received, unit = Decimal(invoice["amount"]), Decimal(invoice["received"]), rounding_unit(node.home)
        receipts = evidence.history(node.name, "received", STORE)
        credited = total((r for r in receipts if r["invoice"] == invoice["id"]), "delivered")
        is_as_shown = invoice["state"] == "paid" or received < amount
        is_fair = told == received or (received == amount and 0 < told - received <= unit)
        if not (credited == received <= amount * (1 + MAX_SURPLUS) and is_as_shown and is_fair):
            yield f"{node.name} shows {invoice}, credited {credited}, and its payers were told of {told}"


def an_incoming_payment_is_not_underpaid(evidence: Evidence) -> Iterator[str]:
    for node, invoice, _ in _invoices(evidence):
        if invoice["state"] == "paid" and Decimal(invoice["received"]) < Decimal(invoice["amount"]):
            yield f"{node.name} shows {invoice}"


def an_incoming_payment_is_not_overpaid(evidence: Evidence) -> Iterator[str]:
    """Its payers are all nodes, which send no more than is due."""
    for node, invoice, _ in _invoices(evidence):
        if Decimal(invoice["received"]) > Decimal(invoice["amount"]):
            yield f"{node.name} shows {invoice}"
