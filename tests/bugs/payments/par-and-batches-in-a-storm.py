"""Batches of remittances and payments stay right under faults, and go on at par while their customers' hub is down."""

import itertools
import time
from collections import Counter
from collections.abc import Iterable
from decimal import Decimal
from typing import Any

from frame import run
from operators import Network, Node, link, need
from storm import RECORD, SECONDS, Record, Site, check, draws, note, nudge, race, repeating, total, verdict

FUNDS, HOLD, LIMIT = 100_000, 200, 600
NAMES = {"Bruno Otieno": "match", "B. Otieno": "close", "Eve Mallory": "none"}


def complete(record: Record, account: str) -> list[Any]:
    return [it for it in record["sent"][account] if it["state"] == "complete"]


def answers(record: Record) -> list[Any]:
    return [it["answer"]["payment"] for it in record["lines"] if "payment" in it["answer"]]


@check(lambda record: answers(record)[0]["order"].update(key="another"))
def a_bad_line_spoils_only_itself(record: Record) -> Iterable[object]:
    for it in record["lines"]:
        order, error = it["answer"].get("payment", {}).get("order", {}), it["answer"].get("error", {})
        if error.get("code") != "invalid" if "colour" in it["line"] else order.get("key") != it["line"]["key"]:
            yield it


@check(lambda record: record["sent"]["plain"].pop())
def what_a_sender_was_told_stays(record: Record) -> Iterable[object]:
    kept = {it["order"]["key"]: it for sent in record["sent"].values() for it in sent}
    for told in answers(record):
        fields = ("state", "sent", "delivered", "id") if told["state"] in ("complete", "failed") else ("id",)
        if any(told[field] != kept.get(told["order"]["key"], {}).get(field) for field in fields):
            yield told, kept.get(told["order"]["key"])


@check(lambda record: record["checks"][0].update(name="Eve Mallory", answer={"check": {"result": "match"}}))
def a_check_is_true(record: Record) -> Iterable[object]:
    return [it for it in record["checks"] if it["answer"]["check"]["result"] not in (NAMES[it["name"]], "unknown")]


@check(lambda record: nudge(complete(record, "plain")[0], "delivered"))
def all_arrives_at_par_or_as_quoted(record: Record) -> Iterable[object]:
    quoted = {it["id"]: it["delivered"] for it in record["quotes"]}
    for it in itertools.chain(*record["sent"].values()):
        amount = it["order"]["amount"]
        due = {"complete": (amount, quoted.get(it["order"].get("quote"), amount)), "failed": ("0.00", "0.00")}
        if (it["sent"], it["delivered"]) != (due | {"returned": (it["sent"], "0.00")}).get(it["state"]):
            yield it


@check(lambda record: record["received"]["plain"].append(record["received"]["plain"][0] | {"delivered": "1"}))
def a_payment_arrives_once(record: Record) -> Iterable[object]:
    for account, receipts in record["received"].items():
        got = Counter((it["id"], it["delivered"]) for it in receipts if Decimal(it["delivered"]))
        due = Counter((it["id"], it["delivered"]) for it in complete(record, account))
        yield from (got - due) + (due - got)


@check(lambda record: record["taken"].append(record["taken"][0] | {"clerk": "third"}))
def one_clerk_pays_out_and_the_sender_hears(record: Record) -> Iterable[object]:
    clerks = Counter(name for name, _ in {(it["id"], it["clerk"]) for it in record["taken"]})
    return [it for it in complete(record, "firm") if (clerks[it["id"]], it["status"]["state"]) != (1, "paid_out")]


@check(lambda record: nudge(record["balances"]["firm"], "payer"))
def customers_have_what_they_are_due(record: Record) -> Iterable[object]:
    for account, it in record["balances"].items():
        paid = complete(record, account)
        if (FUNDS - Decimal(it["payer"]), Decimal(it["payee"])) != (total(paid, "sent"), total(paid, "delivered")):
            yield account, it, total(paid, "sent"), total(paid, "delivered")


@check(lambda record: record["moved"].append({"amount": LIMIT + 1}))
def no_more_than_the_limit_moves_between_hubs(record: Record) -> Iterable[object]:
    return [it for it in record["moved"] if abs(Decimal(it["amount"])) > LIMIT]


@check(lambda record: record["outage"].reverse())
def more_than_a_hold_arrives_while_the_hub_is_down(record: Record) -> Iterable[object]:
    began, ended = record["outage"]
    during = [it for it in complete(record, "plain") + complete(record, "firm") if began < it["ended_at"] / 1e3 < ended]
    return [total(during, "delivered")] * (total(during, "delivered") <= HOLD)


@check(lambda record: nudge(record["operators"][0], "gain", str(-1 - 2 * total(record["operators"], "lost"))))
def operators_gain_their_margins_and_lose_only_lost_flights(record: Record) -> Iterable[object]:
    margins = total(complete(record, "firm"), "sent") - total(complete(record, "firm"), "delivered")
    gain, lost = total(record["operators"], "gain"), total(record["operators"], "lost")
    return [(record["operators"], margins)] * (abs(gain - margins) > lost)


def set_up(net: Network) -> list[Node]:
    hubs = [net.hub(name, "USD:2") for name in ("york", "paris")]
    alice, bob = nodes = [net.node(name, hubs[0], "1 USD") for name in ("alice", "bob")]
    for node in nodes:
        node.must("join", hubs[1].invite)
        for hub in hubs:
            hub.must("ledger", "deposit", node.invite, str(4 * FUNDS), "USD")
        node.must("maker", "par", "USD@york", "USD@paris", "--limit", str(LIMIT))
        for account in ("firm", "plain", "back"):
            node.open_account(account, "USD@york")
    link(alice, bob, f"{HOLD} USD@york")
    for node, peer in (alice, bob), (bob, alice):
        node.put(f"/v1/peers/{peer.name}/lanes/USD@paris", node.lane(peer)["limits"])
    for node, account in (alice, "firm"), (alice, "plain"), (bob, "back"):
        node.must("deposit", str(FUNDS), "USD@york", "--account", account)
    alice.must("budget", "set", "10000", "USD@york")
    bob.must("account", "pays-out", "firm")
    bob.must("account", "holder", "firm", "Bruno Otieno")
    need("both lanes", lambda: all(Decimal(it["sendable"]) == HOLD for it in alice.peers()["bob"]["lanes"]))
    return nodes


def case(net: Network, control: bool) -> tuple[bool, str]:
    alice, bob = (Site(node, standby=node.name == "bob") for node in set_up(net))
    york, paris = map(Site, net.hubs)
    ways = {"firm": (alice, bob), "plain": (alice, bob), "back": (bob, alice)}
    to = {account: payee.get(f"/v1/accounts/{account}")["address"] for account, (_, payee) in ways.items()}
    rng, keys = draws("clients"), itertools.count()

    def orders(account: str, most: int) -> list[Any]:
        return [{"key": str(next(keys)), "to": to[account], "amount": f"{rng.uniform(1, most):.2f}"} for _ in range(5)]

    def pay(account: str, lines: list[Any]) -> None:
        lines.insert(rng.randrange(len(lines)), orders(account, 2)[0] | {"colour": "red"})
        lines = [line | {"timeout_s": rng.choice([1, 3, 8])} for line in lines]
        for line, answer in zip(lines, ways[account][0].batch(f"/v1/accounts/{account}/batches", lines), strict=True):
            note("lines", line=line, answer=answer)
        time.sleep(0.1)

    def remit() -> None:
        lines = [it | {"payee": {"name": rng.choice(list(NAMES))}} for it in orders("firm", 8)]
        checks = [{"to": it["to"], "payee": it["payee"]} for it in lines]
        for line, answer in zip(lines, alice.batch("/v1/accounts/firm/batches/checks", checks), strict=True):
            note("checks" if "check" in answer else "refusals", name=line["payee"]["name"], answer=answer)
        for line, answer in zip(lines, alice.batch("/v1/accounts/firm/batches/quotes", lines[:3]), strict=False):
            note("quotes" if "quote" in answer else "refusals", **answer.get("quote", answer))
            line |= {"quote": answer["quote"]["id"]} if "quote" in answer else {}
        pay("firm", [line | {"mode": "atomic"} for line in lines])

    def clerk(name: str, waiting: list[Any]) -> None:
        path = "/v1/accounts/firm/batches/remittances"
        taken = bob.batch(path, [{"id": it["id"], "take": {"key": name}} for it in waiting])
        mine = [it["review"]["id"] for it in taken if "review" in it]
        RECORD["taken"].extend([{"id": it, "clerk": name} for it in mine])
        bob.batch(path, [{"id": it, "paid_out": {"reference": name}} for it in mine])

    def serve() -> list[Any]:
        waiting = list(bob.get("/v1/accounts/firm/remittances")["reviews"])
        race(lambda: clerk("first", waiting), lambda: clerk("second", waiting[::-1]))
        return waiting

    def counters(site: Site) -> dict[str, Any]:
        return {lane["method"]: lane["counters"] for lane in site.get("/v1/peers")[0]["lanes"]}

    def sample() -> Decimal:
        lane = counters(alice)["USD@paris"]
        note("moved", amount=(moved := Decimal(lane["owed"]) - Decimal(lane["earned"])), lane=lane)
        return moved

    def arrived() -> Decimal:
        return Decimal(bob.balance("plain"))

    need("the books", lambda: alice.is_at_rest() and bob.is_at_rest())
    equity = {site: total(site.get("/v1/books"), "equity") for site in (alice, bob)}
    faults = [] if control else [alice.suffer, bob.suffer, paris.suffer]
    with repeating(remit, lambda: pay("plain", orders("plain", 8)), serve, sample), repeating(*faults):
        with repeating(lambda: pay("back", orders("back", 16)), *[york.suffer] * (not control)):
            time.sleep(SECONDS / 2)
        york.kill(york.instances[0])
        began, before = time.time(), arrived()
        try:
            need("payments without the hub", lambda: arrived() - before > 1.25 * HOLD or sample() > LIMIT - 8, 90)
            time.sleep(SECONDS / 2)
        finally:
            RECORD["outage"] = [began, time.time()]
            york.start(york.instances[0])
    need("all to end", lambda: alice.is_at_rest() and bob.is_at_rest() and not serve(), 120)

    def has_heard() -> bool:
        paid = [it for it in alice.history("firm", "sent") if it["state"] not in ("failed", "returned")]
        return all(it.get("status", {}).get("state") == "paid_out" for it in paid)

    need("every status", has_heard, 120)
    RECORD["sent"] = {account: payer.history(account, "sent") for account, (payer, _) in ways.items()}
    RECORD["received"] = {account: payee.history(account, "received") for account, (_, payee) in ways.items()}
    RECORD["balances"] = {it: {"payer": a.balance(it), "payee": b.balance(it)} for it, (a, b) in ways.items()}
    for site, before in equity.items():
        gain = total(site.get("/v1/books"), "equity") - before
        note("operators", gain=gain, lost=total(counters(site).values(), "lost"))
    states = dict(Counter(it["state"] for sent in RECORD["sent"].values() for it in sent))
    most = max(it["amount"] for it in RECORD["moved"])
    return verdict(f"{states}, {len(RECORD['quotes'])} firm quotes, up to {most} moved at par")


run(case)
