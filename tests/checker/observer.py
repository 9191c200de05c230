"""Records what nodes and hubs show: samples during the run, and their books at its end."""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import Any
from urllib.parse import quote

import streams
from machine import Machine
from plan import ACCOUNT, ACCOUNTS, Node, hub_of
from record import Event
from web import CUSTOMER, NO_ANSWER, RETRY_S, call, get, path_of
from webhooks import Webhooks

NODE_SAMPLE_S = 0.7
HUB_SAMPLE_S = 1.5
LAG_SAMPLE_S = 0.1
# Small, so that even a short history is read through its cursors.
PAGE = 100
# A webhook may wait 60 s before it tries again.
REPLAY_S = 90
NOT_UP = (NO_ANSWER, 503)


def lane_rows(peers: list[Event]) -> list[Event]:
    """The figures that are checked, from the answer to `GET /v1/peers`."""
    return [
        {
            "peer": peer["key"],
            "method": lane["method"],
            "bound": lane["bound"],
            "flying": lane["flying_out"]["value"],
            **lane["counters"],
        }
        for peer in peers
        for lane in peer["lanes"]
    ]


async def sample_node(machine: Machine, node: Node) -> None:
    while True:
        await asyncio.sleep(NODE_SAMPLE_S)
        asked = time.time()
        lanes = lane_rows(await get(node, "/v1/peers"))
        machine.record.add("lanes", node=node.name, asked=asked, lanes=lanes)
        asked = time.time()
        snapshots = [
            {field: snapshot[field] for field in ("maker", "sequence", "left_ms")}
            for snapshot in (await get(node, "/v1/prices"))["snapshots"]
        ]
        machine.record.add("prices", node=node.name, asked=asked, snapshots=snapshots)
        asked, journal = time.time(), await get(node, "/v1/journal")
        machine.record.add("epoch", node=node.name, asked=asked, epoch=journal["epoch"])
        _note_mirrors(machine, node.name, asked, journal)


def _note_mirrors(machine: Machine, name: str, asked: float, journal: Event) -> None:
    is_primary = machine.plan.has_standbys and not journal["standby"]["is_standby"]
    if is_primary and all(mirror["connected"] and mirror["caught_up"] for mirror in journal["mirrors"]):
        machine.record.add("caught up", process=name, asked=asked, can_take_over=journal["standby"]["can_take_over"])


async def sample_hub(machine: Machine, hub: str) -> None:
    while True:
        await asyncio.sleep(HUB_SAMPLE_S)
        holds = await machine.ledger.insist(hub, "holds")
        machine.record.add("holds", hub=hub, holds=holds)
        if machine.plan.has_standbys:
            asked, status = time.time(), await machine.ledger.insist(hub, "status")
            _note_mirrors(machine, hub, asked, status["journal"])


async def sample_own_lag(machine: Machine) -> None:
    """The proxies run on this loop, so a starved checker slows every link."""
    while True:
        due = time.monotonic() + LAG_SAMPLE_S
        await asyncio.sleep(LAG_SAMPLE_S)
        if (lag := time.monotonic() - due) > LAG_SAMPLE_S:
            machine.record.add("lag", seconds=lag)


async def try_wrong_tokens(machine: Machine, node: Node) -> None:
    """Asks for what a token does not open."""
    credit = {"key": "trespass", "amount": "1"}
    payment = credit | {"to": node.address()}
    for holder, request, body in (
        ("customer", f"POST {CUSTOMER}/credits", credit),
        ("customer", "GET /v1/peers", b""),
        ("reader", f"POST {CUSTOMER}/payments", payment),
        ("sink", f"POST {CUSTOMER}/payments", payment),
        ("second", f"GET {CUSTOMER}/history", b""),
        ("second", f"POST {CUSTOMER}/payouts", credit | {"to": node.wallet.public}),
        ("stranger", f"GET {CUSTOMER}", b""),
    ):
        while (status := (await call(node, request, body, holder)).status) in NOT_UP:
            await asyncio.sleep(RETRY_S)
        what = f"{node.name}: {request} as {holder} got {status}"
        machine.record.add("trespass", what=what, let_in=status not in (401, 403))


async def _pages(node: Node, first: str, cursor: str = "before") -> AsyncIterator[Any]:
    path = first
    while True:
        yield (page := await get(node, path))
        if page["next"] is None:
            return
        path = f"{first}&{cursor}={quote(str(page['next']))}"


async def history(node: Node, account: str = ACCOUNT) -> AsyncIterator[Any]:
    async for page in _pages(node, f"{path_of(account)}/history?limit={PAGE}"):
        for entry in page["entries"]:
            yield entry


async def _statement(node: Node, account: str, method: str) -> Event:
    pages = [page async for page in _pages(node, f"{path_of(account)}/statement?limit={PAGE}&method={method}")]
    fields = ("kind", "reference", "amount", "balance", "at")
    lines = [{field: line[field] for field in fields} for page in pages for line in page["lines"]]
    return {"opening": pages[0]["opening"], "closing": pages[0]["closing"], "lines": lines}


async def _hub_statement(node: Node, hub: str) -> list[Event]:
    return [line async for page in _pages(node, f"/v1/hubs/{hub}/statement?", "after") for line in page["lines"]]


async def _account(node: Node, name: str) -> Event:
    balances = (await get(node, path_of(name)))["balances"]
    methods = {node.home, *(row["method"] for row in balances)}
    return {
        "history": [entry async for entry in history(node, name)],
        "balances": balances,
        "statements": {method: await _statement(node, name, method) for method in methods},
    }


async def read_books(machine: Machine, node: Node, webhooks: Webhooks) -> None:
    accounts = {name: await _account(node, name) for name in ACCOUNTS}
    while not all(row["reconciled"] for row in await get(node, "/v1/books")):
        await asyncio.sleep(RETRY_S)
    rows, lanes = await get(node, "/v1/books"), lane_rows(await get(node, "/v1/peers"))
    reports = {
        "hub_statements": {hub: await _hub_statement(node, hub) for hub in map(hub_of, node.methods)},
        "income": (await get(node, "/v1/income"))["methods"],
        "budgets": await get(node, "/v1/budgets"),
        "unpaid": [it async for page in _pages(node, "/v1/unpaid-packets?", "after") for it in page["packets"]],
    }
    machine.record.add("books", node=node.name, accounts=accounts, rows=rows, lanes=lanes, **reports)

    async def read_events() -> None:
        events = await streams.replay(machine, node, accounts[ACCOUNT]["history"])
        await webhooks.wait_for(node, (event["id"] for event in events))

    await machine.within(REPLAY_S, f"the replay and the webhook of {node.name}'s events", read_events())


async def read_hub(machine: Machine, hub: str) -> None:
    """Nodes still top up their holds, so it reads until the balances are those that go with them."""
    ledger = machine.ledger
    before, balances = None, await ledger.insist(hub, "balances")
    while balances != before:
        asked = time.time()
        holds = await ledger.insist(hub, "holds")
        before, balances = balances, await ledger.insist(hub, "balances")
    owners = {owner for (owner, _), _ in balances}
    machine.record.add(
        "ledger",
        hub=hub,
        balances=balances,
        asked=asked,
        holds=holds,
        statements={o: await ledger.insist(hub, "statement", o) for o in owners},
    )
