"""Checks of BTP clients, of a wallet outside Tallow, and of Open Payments."""

from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal

from check_money import moved_by_packets, total
from connectors import EXPIRY_S
from evidence import Evidence
from ilp import FULFILLED
from plan import ANSWERER, ASKER, STORE, WALLET, Node
from record import Event

# The share of an invoice that its last packet may bring too much.
MAX_EXCESS = Decimal("0.1")
DUST = Decimal("0.001")
CODE_LENGTH = 3
# The market's largest jump and a lying maker's, both ways, with the hostile node's largest fee.
MAX_REPRICING = Decimal("0.09")


def _packets(evidence: Evidence) -> list[Event]:
    """Each has the `outcome` that its sender heard, if any, and the deliveries that its receiver `took`."""
    outcomes = {event["id"]: event["outcome"] for event in evidence.of("packet answer")}
    took: dict[str, list[Event]] = defaultdict(list)
    for event in evidence.of("packet in"):
        took[event["id"]] += [event] if event["taken"] else []
    return [p | {"outcome": outcomes.get(p["id"]), "took": took[p["id"]]} for p in evidence.of("packet")]


def _repricing(evidence: Evidence, node: Node, deliveries: list[Event]) -> Decimal:
    """A packet that was out when its last node restarted is paid as it is sent again, which may be at a new price."""
    restarts = [(before - EXPIRY_S, after) for before, after in evidence.restarts(node)]
    return MAX_REPRICING * total(d for d in deliveries if any(since < d["t"] < until for since, until in restarts))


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


def a_client_pays_and_is_paid_for_what_was_fulfilled(evidence: Evidence) -> Iterator[str]:
    """A packet that was taken, and whose sender heard nothing or heard a Reject, may count at one end."""
    packets = [packet for packet in _packets(evidence) if packet["took"]]
    for node in evidence.plan.honest:
        sent = [packet for packet in packets if packet["node"] == node.name]
        taken = [p["took"][0] | {"outcome": p["outcome"]} for p in packets if p["receiver"] == node.name]
        paid = [packet for packet in sent if packet["outcome"] in (FULFILLED, None)]
        for account, sign, possible in ((ASKER, -1, paid), (ANSWERER, 1, taken)):
            slack = _repricing(evidence, node, taken) if account == ANSWERER else 0
            least = total(packet for packet in possible if packet["outcome"] == FULFILLED) - slack
            most, moved = total(possible) + slack, sign * moved_by_packets(evidence, node, account)
            if not least <= moved <= most:
                yield f"{account} at {node.name} moved by {moved}, and its packets give {least} to {most}"


def a_client_may_reconnect_with_a_packet_out(evidence: Evidence) -> Iterator[str]:
    probes = [packet for packet in _packets(evidence) if packet["probe"]]
    for packet in probes:
        if packet["took"] and packet["outcome"] != FULFILLED:
            yield f"after the faults, the answer to {packet} was lost"
    for name in evidence.books.keys() - {packet["node"] for packet in probes if packet["outcome"] == FULFILLED}:
        yield f"no packet from {name} outlived a new connection"


def a_wallet_has_what_its_payer_was_told(evidence: Evidence) -> Iterator[str]:
    """Its node pays it for no more than it took."""
    totals: dict[str, Decimal] = defaultdict(Decimal)
    for event in evidence.of("wallet"):
        totals[event["to"]] += Decimal(event["amount"])
    for case in evidence.cases_of("payment"):
        told = Decimal((case.result or {}).get("delivered", 0))
        if case.order["payee"] == WALLET and told != totals[case.body["to"]]:
            yield f"{case.label} was told of {told}, and the wallet took {totals[case.body['to']]}"
    for node in evidence.plan.honest:
        took = [event for event in evidence.of("wallet") if event["node"] == node.name]
        if (paid := moved_by_packets(evidence, node, WALLET)) > total(took) + _repricing(evidence, node, took):
            yield f"{node.name} paid its wallet {paid}, which took {total(took)}"


def an_incoming_payment_has_what_its_payers_were_told(evidence: Evidence) -> Iterator[str]:
    """Payers share it, and the last packet may bring a tenth more. The node keeps that only if it is dust."""
    told: dict[str, Decimal] = defaultdict(Decimal)
    for case, result in evidence.payments():
        told[case.order.get("invoice", "")] += Decimal(result["delivered"])
    for name in evidence.books:
        receipts = evidence.history(name, "received", STORE)
        for invoice in evidence.history(name, "invoice", STORE):
            amount, received = Decimal(invoice["amount"]), Decimal(invoice["received"])
            credited = total((r for r in receipts if r["invoice"] == invoice["id"]), "delivered")
            kept = told[invoice["id"]] - received
            sound = credited == received and (invoice["state"] == "paid") == (received >= amount)
            is_fair = kept == 0 or (received == amount and 0 < kept < DUST)
            if not (sound and is_fair and received + kept <= amount * (1 + MAX_EXCESS)):
                yield f"{name} shows {invoice}, credited {credited}, and its payers were told of {told[invoice['id']]}"
