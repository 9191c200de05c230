"""Under faults, each approval acts once, no allowance is passed, and a hub's withdrawals and days add up."""

import itertools
import json
import time
from collections import Counter
from collections.abc import Iterable
from datetime import date, timedelta
from decimal import Decimal
from typing import Any

from frame import run
from operators import Network, need, within
from storm import RECORD, SECONDS, Record, Site, check, draws, note, nudge, race, repeating, total, verdict

FUNDS, ALLOWANCE = 10_000, 4
WAITS = 7


def made(record: Record, kind: str) -> list[Any]:
    """The requests that needed no approval, or got one."""
    return [it for it in record["requests"] if it["what"] == kind and it["decisions"] in (None, [True, False])]


def amounts(rows: Iterable[Any]) -> Counter[Decimal]:
    """No two requests have the same amount."""
    return Counter(abs(Decimal(it["amount"])) for it in rows)


def ended(record: Record, state: str) -> list[Any]:
    return [it for it in record["withdrawals"] if it["state"] == state]


@check(lambda record: record["requests"].append({"what": "credit", "amount": ALLOWANCE + 1, "decisions": None}))
def no_allowance_is_passed(record: Record) -> Iterable[object]:
    for kind in ("credit", "withdrawal", "deposit"):
        if total(free := [it for it in made(record, kind) if not it["decisions"]]) > ALLOWANCE:
            yield free


@check(lambda record: record["requests"][-1].update(decisions=[True, True]))
def one_decision_wins(record: Record) -> Iterable[object]:
    return [it for it in record["requests"] + record["endings"] if it["decisions"] and sum(it["decisions"]) != 1]


@check(lambda record: record["credits"].append(record["credits"][0]))
def what_is_allowed_happens_once_and_nothing_else(record: Record) -> Iterable[object]:
    lines = [line for it in record["statements"] if it["node"] == "b" for line in it["day"]["lines"]]
    seen = {
        "credit": record["credits"],
        "withdrawal": record["withdrawals"],
        "deposit": [it for it in lines if 0 < Decimal(it["amount"]) < FUNDS],
    }
    for kind, rows in seen.items():
        if (got := amounts(rows)) != (due := amounts(made(record, kind))):
            yield kind, got - due, due - got


@check(lambda record: record["withdrawals"][0].update(state="pending"))
def a_withdrawal_ends_as_its_hub_was_told(record: Record) -> Iterable[object]:
    told = {it["number"]: "confirmed" if it["decisions"][0] else "failed" for it in record["endings"]}
    yield from (it for it in record["withdrawals"] if it["state"] != told[it["number"]])
    if amounts(it for it in record["payouts"] if "returned" in it["state"]) != amounts(ended(record, "failed")):
        yield record["payouts"]


@check(lambda record: nudge(record, "balances"))
def a_failed_withdrawal_comes_back_once(record: Record) -> Iterable[object]:
    due = 2 * FUNDS + total(made(record, "credit")) - total(ended(record, "confirmed"))
    return [(record["balances"], due)] * (Decimal(record["balances"]) != due)


@check(lambda record: record["statements"][0]["day"]["lines"].pop())
def each_day_follows_the_last_and_adds_up(record: Record) -> Iterable[object]:
    for node in "ab":
        days = [it["day"] for it in record["statements"] if it["node"] == node]
        numbers, closing = [line["number"] for day in days for line in day["lines"]], Decimal()
        yield from [numbers] * (numbers != list(range(1, len(numbers) + 1)))
        for day in days:
            row = {field: Decimal(value) for field, value in day["assets"][0].items() if field != "asset"}
            change = total(day["lines"]) - row["funded"] + row["released"] + row["captured"]
            yield from [day] * ((row["opening"], row["closing"]) != (closing, closing + change))
            closing = row["closing"]


@check(lambda record: nudge(record["days"][-1]["assets"][0], "owed"))
def a_hub_owes_what_its_statements_say(record: Record) -> Iterable[object]:
    for day in record["days"]:
        rows = [it["day"]["assets"][0] for it in record["statements"] if it["day"]["day"] == day["day"]]
        owed = total(rows, "closing") + total(rows, "in_holds") + total(day["assets"], "pending_withdrawals")
        yield from [(day, rows)] * (owed != total(day["assets"], "owed"))
    due = 2 * FUNDS + total(made(record, "deposit")) - total(ended(record, "confirmed"))
    yield from [(record["days"][-1], due)] * (due != total(record["days"][-1]["assets"], "owed"))


@check(lambda record: record["statements"][0].update(again={}))
def a_statement_never_changes_and_only_a_true_one_verifies(record: Record) -> Iterable[object]:
    return [it for it in record["statements"] if it["again"] != it["day"] or it["verifies"] != [True, False]]


def case(net: Network, control: bool) -> tuple[bool, str]:
    nodes = net.line(2, f"{FUNDS} USD")
    hub = Site(net.main_hub, standby=True)
    for node in nodes:
        node.must("join", hub.owner.must("invite").out.split()[-1])
    a, b = Site(nodes[0], standby=True), Site(nodes[1])
    tokens, allowance = [], f"{ALLOWANCE} USD"
    for name in ("ann", "tom"):
        token = net.must("token", "new", "--json").json()
        tokens.append(token["token"])
        a.owner.must("token", "add", name, "--role", "approver", "--hash", token["hash"])
        hub.owner.must("ledger", "token", "add", name, "--role", "approver", "--hash", token["hash"])
    teller = a.ask("POST /v1/accounts/main/token", {})[1]["token"]
    a.owner.must("policy", "set", "--move", allowance, "--credit", allowance)
    hub.owner.must("ledger", "policy", "set", "--credit", allowance)
    rng, cents, days = draws("clients"), itertools.count(100), itertools.count()

    def contest(site: Site, *commands: list[str]) -> list[bool]:
        def attempt(command: list[str]) -> bool:
            time.sleep(rng.uniform(0, 0.1))
            if (answer := site.command(*command)).code == WAITS:  # To fail a withdrawal is to credit its member.
                site.command("ledger", "approve", answer.err.split()[-1], "--token", tokens[0])
                answer = site.command(*command)
            return answer.code == 0

        return race(*(lambda command=command: attempt(command) for command in commands))

    def decide(site: Site, approval: str, *prefix: str) -> list[bool]:
        ways = zip(("approve", "reject"), tokens, strict=True)
        return contest(site, *([*prefix, way, approval, "--token", token] for way, token in ways))

    def ask_node(kind: str) -> None:
        amount = f"{next(cents) / 100:.2f}"
        status, answer = a.ask(f"POST /v1/accounts/main/{kind}s", {"key": amount, "amount": amount})
        decisions = None if status == 200 else decide(a, answer["error"]["approval"]["id"])
        note("requests", what=kind, amount=amount, decisions=decisions)
        time.sleep(0.2)

    def deposit() -> None:
        amount = f"{next(cents) / 100:.2f}"
        answer = hub.command("ledger", "deposit", b.owner.invite, amount, "USD", "--key", amount)
        decisions = None if answer.code == 0 else decide(hub, answer.err.split()[-1], "ledger")
        note("requests", what="deposit", amount=amount, decisions=decisions)
        time.sleep(0.2)

    def end_withdrawals() -> list[Any]:
        for it in (listed := list(hub.command("ledger", "withdrawals").json())):
            ways = ("confirm", "--reference"), ("fail", "--reason")
            commands = (["ledger", way, str(it["number"]), option, "wire"] for way, option in ways)
            note("endings", number=it["number"], decisions=contest(hub, *commands))
        time.sleep(0.2)
        return listed

    def statement(site: Site, day: str) -> Any:
        return site.command("hub-statement", "york", "--day", day).json()

    def close() -> None:
        day = str(date(2025, 1, 1) + timedelta(next(days)))
        note("days", **hub.command("ledger", "close", day).json())
        for site in a, b:
            note("statements", node=site.name, day=statement(site, day))
        time.sleep(1)

    def pay(payer: Site, payee: Site, token: str | None) -> None:
        order = {"key": str(rng.random()), "to": payee.owner.address, "amount": str(rng.randint(1, 9)), "timeout_s": 3}
        note("payments", answer=payer.ask("POST /v1/accounts/main/payments", order, token))

    def verifies(day: Any) -> bool:
        (net.folder / "day.json").write_text(json.dumps(day))
        return net.run("verify", net.folder / "day.json").code == 0

    clients = [lambda: ask_node("credit"), lambda: ask_node("withdrawal"), deposit, end_withdrawals, close]
    faults = [] if control else [a.suffer, b.suffer, hub.suffer]
    with repeating(*clients, lambda: pay(a, b, teller), lambda: pay(b, a, None)), repeating(*faults):
        time.sleep(SECONDS)
    need("all to end", lambda: a.is_at_rest() and b.is_at_rest() and not end_withdrawals(), 120)
    close()
    numbers = sorted({it["number"] for it in RECORD["endings"]})
    RECORD["withdrawals"] = [hub.command("ledger", "withdrawals", str(it)).json() for it in numbers]

    def has_heard() -> bool:
        RECORD["payouts"] = a.history("main", "payout")
        return not list(a_withdrawal_ends_as_its_hub_was_told(RECORD))

    within(30, has_heard)
    RECORD["credits"] = [it for it in a.history("main", "credit") if Decimal(it["amount"]) != FUNDS]
    RECORD["balances"] = Decimal(a.balance("main")) + Decimal(b.balance("main"))
    for it in RECORD["statements"]:
        day = it["day"]
        it["again"] = statement({"a": a, "b": b}[it["node"]], day["day"])
        it["verifies"] = [verifies(day), verifies(day | {"closed_at": day["closed_at"] + 1})]
    return verdict({kind: len(RECORD[kind]) for kind in ("requests", "withdrawals", "days", "payments")})


run(case)
