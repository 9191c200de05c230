"""Sends orders as careful and careless clients would, and records every answer."""

import asyncio
import json
import time
from decimal import Decimal

from machine import Machine
from orders import Orders
from plan import CENT, STEADY, WALLET
from record import Event
from web import NO_ANSWER, PATIENCE_S, RETRY_S, call, json_line, path_of

TICK_S = 0.05
MAX_PAUSE_S = 8
CANCEL_WITHIN_S = 0.5
# How long a node may take to ask a wallet address.
POINTER_S = 10
ROUTES = {"payment": "payments?wait_s=2", "payout": "payouts"}
# What an account that is closed or frozen is told. Its customer asks until it may pay again.
SHUT = ("unauthorized", "not_found", "account_frozen")
NOT_SHOWN = "the receiver's total does not show that it arrived"
UNKNOWN = {"error": {"code": "unavailable"}}


def error_code(answer: Event) -> str | None:
    return str(answer["error"]["code"]) if "error" in answer else None


def state_of(result: Event) -> str:
    """A returned payout's state is an object, which holds the cause."""
    return str(result["state"] if isinstance(result["state"], str) else next(iter(result["state"])))


def _outcome_of(payment: Event) -> str:
    """What its other fields say."""
    state, back = payment["state"], payment.get("return")
    said = (payment.get("status") or {}).get("receipt", {}).get("state")
    if own := {"pending": "under_way", "failed": "nothing", "partial": "partial"}.get(state):
        return own
    if back and back.get("restored") is not None:
        return "back" if float(back["came_back"]) else "given_up"
    if state == "returned":
        return "back"
    if back or state == "returning" or said in ("returning", "returned", "cancelled"):
        return "coming_back"
    return "paid_out" if said == "paid_out" else "arrived" if said or state == "complete" else "in_doubt"


def stated(value: object) -> object:
    """What an older release states too: no ids, no advice, no typed causes, and no fields that say nothing."""
    if not isinstance(value, dict):
        return value
    nothing = [
        ("refundable", False),
        ("short", False),
        *((field, "0.00") for field in ("in_doubt", "written_off", "fee", "withheld")),
        *([("outcome", _outcome_of(value))] if "outcome" in value and "order" in value else []),
    ]
    if log := value.get("attempt_log"):
        value = value | {"attempt_log": [{k: v for k, v in it.items() if k != "cause"} for it in log]}
    is_failure = "code" in value and "message" in value
    newer = ("id", "advice", *(("cause", "given_by", "refused_by", "next_step") if is_failure else ()))
    return {
        field: stated(part)
        for field, part in value.items()
        if part is not None and field not in newer and (field, part) not in nothing
    }


def is_unknown(answer: Event) -> bool:
    """Whether the request may or may not have been taken."""
    return error_code(answer) == "unavailable"


def is_final(answer: Event) -> bool:
    """Every receiver keeps a total, so a doubt must clear, unless a wallet's total lacks the packet."""
    is_written_off = Decimal(answer.get("written_off", 0)) > 0 == Decimal(answer.get("in_doubt", 0))
    is_open = answer.get("state") == "pending" or (answer.get("state") == "abandoned" and not is_written_off)
    return error_code(answer) not in ("unavailable", *SHUT) and not is_open


def _request(order: Event) -> str:
    return f"POST {path_of(order['account'])}/{ROUTES[order['type']]}"


class Customers:
    def __init__(self, machine: Machine, orders: Orders) -> None:
        self._machine, self._orders = machine, orders
        self._rng = machine.draws("habits")
        self._nodes = {node.name: node for node in machine.nodes}
        self._at_hostile: set[asyncio.Task[None]] = set()
        self._at_honest: set[asyncio.Task[None]] = set()
        self.ended: list[Event] = []

    def resume(self) -> None:
        """Takes up the orders that had no final answer when the machine lost power."""
        record = self._machine.record
        done = {e["id"] for e in record.earlier_of("answer") if is_final(e["answer"])}
        for order in record.earlier_of("order"):
            if order["id"] not in done:
                self._note(order, order["t"], UNKNOWN)
                self._begin([order])

    async def offer(self, rate: float, until: float) -> None:
        """Open-loop traffic: requests fall due whatever became of earlier ones."""
        due = time.time()
        while self._orders.share and due < until:
            await asyncio.sleep(TICK_S)
            requests = []
            while due < min(time.time(), until):
                requests.append(self._orders.draw())
                due += self._rng.expovariate(rate * self._orders.share)
            await self.place(requests)

    async def place(self, requests: list[list[Event]]) -> None:
        """An order is on disk before it is sent, so none can go unaccounted for."""
        for orders in requests:
            for order in orders:
                self._machine.record.add("order", **order)
        await self._machine.record.sync()
        for orders in requests:
            self._begin(orders)

    async def finish(self) -> None:
        """Waits for every answer that an honest node owes."""
        for task in self._at_hostile:
            task.cancel()
        await asyncio.gather(*self._at_honest)

    def _begin(self, orders: list[Event]) -> None:
        hostile = self._nodes[orders[0]["node"]].hostile
        tasks = self._at_hostile if hostile else self._at_honest
        work = self._batch(orders) if len(orders) > 1 else self._single(orders[0])
        task = asyncio.create_task(work)
        tasks.add(task)
        task.add_done_callback(tasks.discard)

    async def _single(self, order: Event) -> None:
        habit = self._rng.random()
        if habit < 0.1:
            await asyncio.gather(self.until_final(order), self.until_final(order))
            return
        if habit < 0.15 and order["type"] != "deposit":
            await self._ask(order, patience=self._rng.uniform(0.001, 0.02))
        cancels = 0.15 <= habit < 0.3 and order["type"] == "payment" and not order.get("probe")
        answer, _ = await asyncio.gather(self.until_final(order), self._cancel(order) if cancels else asyncio.sleep(0))
        if "error" in answer:
            return
        self.ended.append(order)
        if habit > 0.8:
            await asyncio.sleep(self._rng.uniform(0, 3))
            await self.until_final(order)
        if habit > 0.95 and order["type"] != "deposit" and order["account"] in STEADY:
            await self._reuse_key(order)

    async def until_final(self, order: Event) -> Event:
        pause = RETRY_S
        while not is_final(answer := await self._ask(order)):
            if order.get("payee") == WALLET and NOT_SHOWN in (answer.get("failure") or {}).get("message", ""):
                await self._write_off(order)
            # At a fixed pace, retries would starve the proxies that share this loop.
            pause = min(pause * 2, MAX_PAUSE_S)
            await asyncio.sleep(pause * self._rng.uniform(0.5, 1))
        return answer

    async def _write_off(self, order: Event) -> None:
        """This wallet forgets nothing, so the packet has not arrived. If it has, the check of wallets fails."""
        self._machine.record.add("writing off", id=order["id"])
        await self._machine.record.sync()
        request = f"POST {path_of(order['account'])}/payments/{order['body']['key']}/abandon?doubt=write_off"
        await call(self._nodes[order["node"]], request)

    async def _ask(self, order: Event, patience: float | None = None) -> Event:
        asked, node, body = time.time(), self._nodes[order["node"]], order["body"]
        if order["type"] == "deposit":
            deposit = (node.key.public, body["amount"], body["method"], order["id"])
            return self._note(order, asked, {"state": await self._machine.ledger.deposit_for(body["memo"], *deposit)})
        patience = patience or PATIENCE_S + (POINTER_S if body["to"].startswith("http") else 0)
        # Each order has STREAM details of its own. The previous release takes that for granted, and refuses the field.
        for terms in (body | {"sole_payer": True}, body) if "shared_secret" in body else (body,):
            reply = await call(node, _request(order), terms, order["account"], patience)
            answer = UNKNOWN if reply.status == NO_ANSWER else reply.json()
            if "sole_payer" not in answer.get("error", {}).get("message", ""):
                break
        return self._note(order, asked, answer)

    async def _batch(self, orders: list[Event]) -> None:
        asked, node = time.time(), self._nodes[orders[0]["node"]]
        lines = b"".join(json_line(order["body"]) for order in orders)
        account = orders[0]["account"]
        reply = await call(node, f"POST {path_of(account)}/batches", lines, account)
        outcomes = reply.content.split(b"\n")[:-1] if reply.status == 200 else []
        unanswered = dict(enumerate(orders))
        for outcome in map(json.loads, outcomes):
            answer = outcome.get("payment") or {"error": outcome["error"]}
            if is_final(self._note(orders[outcome["line"]], asked, answer)):
                del unanswered[outcome["line"]]
        for order in unanswered.values():
            self._note(order, asked, UNKNOWN)
        await asyncio.gather(*map(self.until_final, unanswered.values()))

    async def _cancel(self, order: Event) -> None:
        await asyncio.sleep(self._rng.uniform(0, CANCEL_WITHIN_S))
        self._machine.record.add("cancelling", id=order["id"])
        await self._machine.record.sync()
        asked, account = time.time(), order["account"]
        request = f"POST {path_of(account)}/payments/{order['body']['key']}/cancel?wait_s=0"
        if (reply := await call(self._nodes[order["node"]], request, holder=account)).status in (200, 202):
            self._machine.record.add("cancelled", id=order["id"], state=self._note(order, asked, reply.json())["state"])
        elif 400 <= reply.status < 500:
            self._machine.record.add("cancel refused", id=order["id"])

    async def _reuse_key(self, order: Event) -> None:
        """Asks for a cent more under a key that is taken."""
        body = order["body"] | {"amount": Decimal(order["body"]["amount"]) + CENT}
        node = self._nodes[order["node"]]
        reply = await call(node, _request(order), body, order["account"])
        self._machine.record.add("reuse", node=node.name, id=order["id"], status=reply.status)

    def _note(self, order: Event, asked: float, answer: Event) -> Event:
        self._machine.record.add("answer", id=order["id"], asked=asked, answer=answer)
        return answer
