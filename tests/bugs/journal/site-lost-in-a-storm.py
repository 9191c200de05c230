"""A node's whole site is lost under load and faults. Its operator follows the guide, and all is then made just once.

With --store-down the backup's store fails 3 s earlier. With --hub the hub's site is lost.
"""

import itertools
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any

from frame import run
from operators import Network, need, within
from outside import Wallet, allow_loopback_pointers, connect
from restores import destroy
from storm import RECORD, SECONDS, Record, Site, check, draws, note, nudge, repeating, total, verdict

IS_STORE_DOWN, IS_HUB = "--store-down" in sys.argv, "--hub" in sys.argv
FUNDS = 100_000
# A backup is renewed every 5 s.
WINDOW_S = 10
# Each kind of request has an account of its own at both nodes.
ROUTES = {"out": "payments", "in": "payments", "outside": "payments", "payout": "payouts", "credit": "credits"}
ACCOUNTS = [*ROUTES, "deposit"]


def final(record: Record, account: str) -> list[Any]:
    return [it["last"] for it in record["requests"] if it["account"] == account]


def confirmed(record: Record) -> list[Any]:
    return [it for it in record["requests"] if it["status"] == 200]


@check(lambda record: confirmed(record)[0].update(last={}))
def what_was_confirmed_stays(record: Record) -> Iterable[object]:
    for it in confirmed(record):
        fields = ("state", "sent", "delivered", "id") if it["first"].get("state") == "complete" else ("amount",)
        if it["account"] == "outside" and it.get("was_charged"):
            continue
        if not it["last"] or any(it["first"].get(field) != it["last"].get(field) for field in fields):
            yield it


@check(lambda record: record["missing"].append({"t": record["last_backup"] - WINDOW_S - 1}))
def only_the_last_seconds_are_lost(record: Record) -> Iterable[object]:
    return [it for it in record["missing"] if it["t"] < record["last_backup"] - WINDOW_S]


@check(lambda record: record["receipts"].append({"id": "", "delivered": "1"}))
def a_repeated_payment_arrives_once(record: Record) -> Iterable[object]:
    got, due = (
        Counter((it["id"], it["delivered"]) for it in rows if Decimal(it["delivered"]))
        for rows in (record["receipts"], final(record, "out"))
    )
    return (got - due) + (due - got)


@check(lambda record: nudge(record["wallet"], next(iter(record["wallet"])), "9"))
def an_outside_receiver_is_paid_once(record: Record) -> Iterable[object]:
    for it in (it for it in record["requests"] if it["account"] == "outside"):
        got = Decimal(record["wallet"].get(it["body"]["to"].split("/")[-1], 0))
        if got != Decimal(it["body"]["amount"] if it.get("was_charged") else it["last"]["delivered"]):
            yield got, it


@check(lambda record: record["cash"].append(record["cash"][0]))
def no_remittance_is_handed_over_twice(record: Record) -> Iterable[object]:
    return [it for it, count in Counter(it["id"] for it in record["cash"]).items() if count > 1]


@check(lambda record: nudge(record["balances"]["a"], "deposit"))
def customers_have_what_they_are_due(record: Record) -> Iterable[object]:
    due = {
        ("a", "out"): FUNDS - total(final(record, "out"), "delivered"),
        ("b", "out"): total(final(record, "out"), "delivered"),
        ("a", "in"): total(final(record, "in"), "delivered"),
        ("b", "in"): FUNDS - total(final(record, "in"), "delivered"),
        ("a", "outside"): FUNDS - sum(map(Decimal, record["wallet"].values())),
        ("a", "payout"): FUNDS - total(final(record, "payout")),
        ("b", "payout"): total(final(record, "payout")),
        ("a", "credit"): total(final(record, "credit")),
        ("a", "deposit"): total(final(record, "deposit")),
    }
    for (node, account), amount in due.items():
        if Decimal(record["balances"][node][account]) != amount:
            yield node, account, record["balances"][node][account], amount


@check(lambda record: nudge(record["books"][0], "at_hub", "100000"))
def the_hub_owes_what_was_paid_in_and_the_nodes_agree(record: Record) -> Iterable[object]:
    due = record["owed_at_first"] + total(final(record, "deposit"))
    held = total(record["books"], "at_hub") + total(record["books"], "in_holds")
    is_off = abs(held - due) > total(record["lanes"], "lost") + Decimal("0.02")
    return [(record["owed"], held, due, record["books"], record["lanes"])] * (Decimal(record["owed"]) != due or is_off)


@check(lambda record: nudge(record["gains"], "b", "-100000"))
def operators_lose_only_what_was_in_flight(record: Record) -> Iterable[object]:
    """Three clients send to a peer, each one payment of at most 9 at a time."""
    most = 27 + total(record["lanes"], "lost")
    return [(record["gains"], record["lanes"]) for gain in record["gains"].values() if abs(Decimal(gain)) > most]


class Firm:
    def __init__(self, net: Network) -> None:
        a, b = net.line(2)
        allow_loopback_pointers(a)
        self.wallet, self.store = Wallet(net), net.folder / "store"
        connect(a, b, self.wallet.answer)
        b.put("/v1/fee", {"fee_ppm": 0})
        for node in a, b:
            net.main_hub.must("ledger", "deposit", node.invite, str(4 * FUNDS), "USD")
        self.to = {(node.name, account): node.open_account(account, "USD") for node in (a, b) for account in ACCOUNTS}
        for node, account in (a, "out"), (b, "in"), (a, "outside"), (a, "payout"):
            node.must("deposit", str(FUNDS), "USD", "--account", account)
        a.put("/v1/budgets/USD@york", {"amount": "1000", "margin_ppm": 0})
        a.must("account", "pays-out", "in")
        self.a, self.b, self.hub = map(Site, (a, b, net.main_hub))
        self.victim = self.hub if IS_HUB else self.a
        self.victim.owner.must("backup", "set", self.store)
        self.rng, self.keys, self.is_lost = draws("clients"), itertools.count(), threading.Event()

    def send(self, account: str, body: Any, wait_s: int = 40) -> tuple[int, Any]:
        if account == "deposit":
            order = ("ledger", "deposit", self.a.owner.invite, body["amount"], "USD", "--customer", account)
            return (503, None) if self.hub.owner.run(*order, "--key", body["key"]).code else (200, body)
        query = f"?wait_s={wait_s}" * (ROUTES[account] == "payments")
        site, request = self.b if account == "in" else self.a, f"POST /v1/accounts/{account}/{ROUTES[account]}{query}"
        return site.ask(request, body, gives_up=lambda: self.is_lost.is_set() or not wait_s)

    def request(self, account: str, wait_s: int = 1) -> None:
        body: Any = {"key": f"k{next(self.keys)}x", "amount": str(self.rng.randint(1, 9))}
        if account == "outside":
            body |= {"to": self.wallet.open(), "mode": "auto"}
        elif account == "payout":
            body |= {"to": self.b.owner.key, "memo": account}
        elif account in ("in", "out"):
            body |= {"to": self.to["a" if account == "in" else "b", account], "payee": {"name": "Bruno Otieno"}}
        if account == "out" and self.rng.random() < 0.5:
            status, quote = self.a.ask("POST /v1/accounts/out/quotes", body, gives_up=self.is_lost.is_set)
            body |= {"quote": quote["id"]} if status == 200 else {"mode": "atomic"}
        status, answer = self.send(account, body, wait_s)
        note("requests", account=account, body=body, status=status, first=answer)
        # Each outside payment brings the backup up to date, so only a rest from them leaves a wide window.
        if account == "outside" and wait_s and not IS_STORE_DOWN and self.rng.random() < 0.2:
            self.is_lost.wait(5)

    def clerk(self, remittance: str, step: str, **body: str) -> bool:
        request = f"POST /v1/accounts/in/remittances/{remittance}/{step}"
        return self.a.ask(request, body, gives_up=self.is_lost.is_set)[0] == 200

    def hand_over_cash(self) -> list[Any]:
        status, listed = self.a.ask("GET /v1/accounts/in/remittances", gives_up=self.is_lost.is_set)
        for it in (waiting := list(listed["reviews"]) if status == 200 else []):
            if self.clerk(it["id"], "take", key="counter"):
                note("cash", id=it["id"])
                self.clerk(it["id"], "paid-out", reference="slip")
        self.is_lost.wait(1)
        return waiting

    def wallet_got(self, request: Any) -> Decimal:
        return Decimal(self.wallet.got.get(request["body"]["to"].split("/")[-1], 0))

    def repeat(self, requests: list[Any], wait_s: int) -> None:
        def again(it: Any) -> bool:
            status, it["last"] = self.send(it["account"], it["body"], wait_s)
            return status not in (429, 503)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda it: need(f"an answer to {it}", lambda: again(it), 120), requests))

    def restore(self) -> None:
        owner = self.victim.owner
        destroy(owner)
        if not IS_HUB:
            owner.edit_config("[api]", "[api]\nprivate_pointers = true")
        owner.must("backup", "set", self.store)
        owner.must("restore")
        owner.start()
        self.victim.adopt()
        self.victim.await_health()

    def settle_lanes(self) -> None:
        a, b = self.a.owner, self.b.owner
        need("the peer's payments to end", self.b.is_at_rest, 120)
        a.must("peer", "claim", "b", b.lane(a)["counters"]["owed"], "USD", "--key", "restore")
        need("the peer to collect", lambda: not total(self.b.get("/v1/books"), "uncaptured"), 120)
        time.sleep(1)
        if Decimal(loss := a.lane(b)["loss"]):
            a.must("peer", "write-off", "b", loss, "USD", "--key", "restore")

    def settle_node(self, window: list[Any]) -> None:
        a, requests = self.a.owner, RECORD["requests"]
        kept = {it["order"]["key"] for it in self.a.history("out", "sent")}
        RECORD["missing"] = [it for it in confirmed(RECORD) if it["account"] == "out" and it["body"]["key"] not in kept]
        self.settle_lanes()
        self.a.suffer()
        has = {it["id"] for it in self.a.history("in", "review")}
        for it in self.b.history("in", "sent"):
            if it["state"] == "complete" and it["id"] not in has:
                a.must("deposit", it["delivered"], "USD", "--account", "in", "--key", it["id"])
        for it in RECORD["cash"]:
            self.clerk(it["id"], "paid-out", reference="slip")
        self.request("outside", 0)
        self.repeat([*window, requests[-1]], 0)
        self.a.suffer()
        a.must("restore", "--finish")
        self.a.suffer()
        outside = [it for it in requests if it["account"] == "outside"]
        for line in a.must("restore", "--undecided").out.splitlines():
            for it in (it for it in outside if it["body"]["key"] in line):
                it["was_charged"] = bool(self.wallet_got(it))
                (a.folder / "list").write_text(line)
                a.must("restore", "--charge" if it["was_charged"] else "--send", a.folder / "list")
        self.repeat(outside, 40)
        for it in (it for it in outside if it["last"]["state"] == "abandoned" and not it.get("was_charged")):
            it["was_charged"] = bool(self.wallet_got(it))
            doubt = "charge" if it["was_charged"] else "write_off"
            self.a.ask(f"POST /v1/accounts/outside/payments/{it['body']['key']}/abandon?doubt={doubt}")


def case(net: Network, control: bool) -> tuple[bool, str]:
    firm = Firm(net)
    a, b, hub, away = firm.a, firm.b, firm.hub, net.folder / "away"

    def owed(day: str) -> Decimal:
        return total(hub.command("ledger", "close", day).json()["assets"], "owed")

    need("the books", lambda: a.is_at_rest() and b.is_at_rest())
    RECORD["owed_at_first"] = int(owed("2025-01-01"))
    equity = {site: total(site.get("/v1/books"), "equity") for site in (a, b)}
    clients = [lambda account=account: firm.request(account) for account in ACCOUNTS] + [firm.hand_over_cash]
    with repeating(*clients):
        # The wallet keeps no total, so a fault at its connector's node would leave a doubt that no restore causes.
        with repeating(*([] if control else [a.suffer, hub.suffer])):
            time.sleep(SECONDS)
        time.sleep(firm.rng.uniform(6, 11))
        RECORD["last_backup"] = time.time()
        if IS_STORE_DOWN:
            firm.store.rename(away)
            time.sleep(3)
        for member in firm.victim.instances + firm.victim.mirrors:
            firm.victim.kill(member)
        firm.is_lost.set()
    firm.is_lost.clear()
    if IS_STORE_DOWN:
        away.rename(firm.store)
    firm.restore()
    window = [it for it in RECORD["requests"] if it["t"] > RECORD["last_backup"] - WINDOW_S]
    if IS_HUB:
        firm.repeat([it for it in window if it["account"] == "deposit"], 0)
        hub.owner.must("restore", "--finish")
    else:
        firm.settle_node(window)
    with repeating(*clients):
        time.sleep(2)
    firm.repeat(RECORD["requests"], 40)
    need("all to end", lambda: a.is_at_rest() and b.is_at_rest() and not firm.hand_over_cash(), 120)
    RECORD["receipts"], RECORD["wallet"] = b.history("out", "received"), firm.wallet.got
    RECORD["owed"] = owed("2025-01-02")

    def has_settled() -> bool:
        RECORD["balances"] = {site.name: {it: site.balance(it) for it in ACCOUNTS} for site in equity}
        RECORD["books"] = [site.get("/v1/books")[0] for site in equity]
        return not total(RECORD["books"], "uncaptured") and not list(customers_have_what_they_are_due(RECORD))

    within(30, has_settled)
    RECORD["gains"] = {site.name: total(site.get("/v1/books"), "equity") - equity[site] for site in equity}
    RECORD["gains"]["a"] += total(final(RECORD, "credit"))  # It took cash for those.
    RECORD["lanes"] = [site.get("/v1/peers")[0]["lanes"][0]["counters"] for site in equity]
    firm.victim.owner.must("backup", "verify")
    oldest = min([it["t"] for it in RECORD["missing"]] + [RECORD["last_backup"]])
    decided = Counter(it["was_charged"] for it in RECORD["requests"] if "was_charged" in it)
    return verdict(
        f"{len(RECORD['requests'])} requests, {len(RECORD['missing'])} payments missing from a backup "
        f"{RECORD['last_backup'] - oldest:.1f} s old, {decided[True]} charged and {decided[False]} not, "
        f"operators gained {' and '.join(map(str, RECORD['gains'].values()))}"
    )


run(case)
