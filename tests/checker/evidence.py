"""The merged records of a run, indexed for the checks."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from decimal import Decimal

from customers import is_final, state_of
from orders import order_id
from plan import (
    ACCOUNTS,
    FEE_PPM,
    FIXED_FEE,
    SCREENED,
    SHOP,
    Node,
    Plan,
    Process,
    asset_of,
    hub_of,
    worth,
)
from record import Event

ZERO = Decimal(0)
# For links to open again after a fault. A blackout is shorter too.
AFTERMATH_S = 2


@dataclass
class Case:
    """One order at an honest node, its answers in order, and what the books say at the end."""

    order: Event
    node: Node
    answers: list[Event] = field(default_factory=list)
    entries: list[Event] = field(default_factory=list)
    receipts: list[Event] = field(default_factory=list)
    reviews: list[Event] = field(default_factory=list)

    @property
    def body(self) -> Event:
        return dict(self.order["body"])

    @property
    def label(self) -> str:
        return f"{self.order['type']} {self.order['id']}"

    @property
    def accepted(self) -> list[Event]:
        return [event for event in self.answers if "error" not in event["answer"]]

    @property
    def result(self) -> Event | None:
        """How the order ended: as its customer first heard, or else as the history has it."""
        told = [e["answer"] for e in self.accepted if is_final(e["answer"])]
        return next(iter(told + self.entries), None)

    @property
    def ended_at(self) -> float:
        """When its customer first heard the result."""
        return min((float(e["t"]) for e in self.accepted if is_final(e["answer"])), default=math.inf)

    @property
    def was_returned(self) -> bool:
        return any(review["state"] == "returned" for review in self.reviews)

    def fee_on(self, amount: Decimal) -> Decimal:
        """For an account that has a fee."""
        return worth(FIXED_FEE, self.node.home) + amount * FEE_PPM / 1_000_000

    @property
    def last_state(self) -> str:
        """A payout that was paid may come back, so this is by the history at the end."""
        return state_of(self.entries[0]) if self.entries else "refused"


class Evidence:
    def __init__(self, events: list[Event]) -> None:
        self._by_kind: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self._by_kind[event["kind"]].append(event)
        start = self.of("start")[0]
        self.plan = Plan(start["seed"], start["nodes"], start["hosts"], start["form"])
        self.nodes = {node.name: node for node in self.plan.nodes}
        self.by_key = {node.key.public: node for node in self.plan.nodes}
        self.books = {event["node"]: event for event in self.of("books")}
        self.ledgers = {event["hub"]: event for event in self.of("ledger")}
        self.reviews = [it | {"node": name} for name in self.books for it in self.history(name, "review", SCREENED)]
        # Until then an older release may have answered.
        self.upgraded_at = max((event["t"] for event in self.of("upgraded")), default=0)
        self.cases = self._cases()
        self.unclaimed = self._share_out_shop_receipts()

    def of(self, kind: str) -> list[Event]:
        return self._by_kind[kind]

    def events(self) -> list[Event]:
        return [event | {"kind": kind} for kind, events in self._by_kind.items() for event in events]

    def was_disturbed(self, processes: Iterable[Process], since: float, until: float) -> bool:
        """Whether one of them was under a fault, had just come out of one, or was being restarted."""
        names, since = {process.name for process in processes}, since - AFTERMATH_S
        ends = [event for event in self.of("fault over") if event["target"] in names and event["t"] < since]
        faults = (event for event in self.of("fault") if event["target"] in names and event["t"] < until)
        return any(
            not any(end["target"] == fault["target"] and fault["t"] <= end["t"] for end in ends) for fault in faults
        ) or any(event["process"] in names and since < event["t"] < until + AFTERMATH_S for event in self.of("restart"))

    def _cases(self) -> dict[str, Case]:
        cases = {
            order["id"]: Case(order, self.nodes[order["node"]])
            for order in self.of("order")
            if not self.nodes[order["node"]].hostile
        }
        for event in self.of("answer"):
            if case := cases.get(event["id"]):
                case.answers.append(event)
        for name, account in self.accounts():
            for entry in self.history(name, "sent", account) + self.history(name, "payout", account):
                if case := cases.get(order_id(name, account, entry.get("order", entry)["key"])):
                    case.entries.append(entry)
            for receipt in self.history(name, "received", account):
                if case := cases.get(receipt["memo"]):
                    case.receipts.append(receipt | {"node": name, "account": account})
        for review in self.reviews:
            if case := cases.get(review["memo"]):
                case.reviews.append(review)
        return cases

    def _share_out_shop_receipts(self) -> list[Event]:
        """They have no memo, so each goes to a payment that was told its amount. Gives those that are left."""
        left = defaultdict(list)
        for name in self.books:
            for receipt in self.history(name, "received", SHOP):
                left[name, Decimal(receipt["delivered"])].append(receipt | {"node": name, "account": SHOP})
        for case, result in self.payments():
            if case.order["payee"] == SHOP and (found := left[case.order["receiver"], Decimal(result["delivered"])]):
                case.receipts.append(found.pop())
        return [receipt for (_, amount), receipts in left.items() if amount for receipt in receipts]

    def accounts(self) -> list[tuple[str, str]]:
        return [(node, account) for node in self.books for account in ACCOUNTS]

    def account(self, node: str, account: str) -> Event:
        """Its `history` and its `balances` at the end."""
        return dict(self.books[node]["accounts"][account])

    def history(self, node: str, kind: str, account: str) -> list[Event]:
        return [entry[kind] for entry in self.account(node, account)["history"] if kind in entry]

    def cases_of(self, kind: str) -> list[Case]:
        return [case for case in self.cases.values() if case.order["type"] == kind]

    def payments(self) -> Iterator[tuple[Case, Event]]:
        """Each payment that ended, with its result."""
        for case in self.cases_of("payment"):
            if result := case.result:
                yield case, result

    def postings(self, owner: str, method: str) -> list[Event]:
        """The lines of an account's statement, each with its `number`, a `memo` and a decimal `amount`."""
        lines = self.ledgers[hub_of(method)]["statements"].get(owner, [])
        return [
            line["posting"]
            | {"number": line["number"], "memo": line["memo"], "amount": Decimal(line["posting"]["amount"])}
            for line in lines
            if line["posting"]["asset"] == asset_of(method)
        ]

    def available(self, owner: str, method: str) -> Decimal:
        rows = self.ledgers[hub_of(method)]["balances"]
        found = (row for name, row in rows if name == [owner, asset_of(method)])
        return sum((Decimal(row["available"]) for row in found), ZERO)

    def hold(self, payer: str, payee: str, method: str) -> dict[str, Decimal]:
        """A hold's counters at the end, by its hub's word."""
        name = {"payer": payer, "payee": payee, "asset": asset_of(method)}
        for found, counters in self.ledgers[hub_of(method)]["holds"]:
            if found == name:
                return decimals(counters)
        return dict.fromkeys(("funded", "captured", "released"), ZERO)


def decimals(counters: Event) -> dict[str, Decimal]:
    return {name: Decimal(value) for name, value in counters.items()}
