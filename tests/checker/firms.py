"""Remittance firms. Each checks payees, pays firm quotes and atomic payments, cancels some, and pays out what comes."""

import asyncio
import itertools
import random
import time
from decimal import Decimal

from machine import Machine
from observer import history
from orders import order_id
from plan import BUDGET, BUREAU, FIRM, HOSTILE_CAP, Node, worth
from record import Event
from web import RETRY_S, call, get, insist, path_of

HOLDER = "Bruno Otieno"
# What a check of each name must find.
NAMES = {HOLDER: "match", "B. Otieno": "close", "Eve Mallory": "none"}
REMIT_EVERY_S = 1
LIST_EVERY_S = 0.7
QUOTE_S = 5
CLERKS = ("first", "second")
PAID_OUT, RETURNED = "paid-out", "returned"
DECIDED = ("paid_out", "credited", "returned", "cancelled")
PAYMENTS = f"{path_of(FIRM)}/payments"


def status_of(payment: Event) -> str | None:
    return str(payment["status"]["state"]) if "status" in payment else None


async def _in_batch(node: Node, account: str, kind: str, line: Event) -> Event:
    """The line's outcome, which is empty if none came."""
    reply = await call(node, f"POST {path_of(account)}/batches/{kind}", line, account)
    return dict(reply.json()) if reply.status == 200 and reply.content.endswith(b"\n") else {}


class Firms:
    def __init__(self, machine: Machine, trusts_pieces: bool) -> None:
        self._machine, self._rng, self._trusts_pieces = machine, machine.draws("firms"), trusts_pieces
        self._nodes = machine.honest
        self._keys = (f"remit-{machine.life}-{number}" for number in itertools.count())

    async def open(self) -> None:
        for node in self._nodes:
            await insist(node, f"PUT /v1/budgets/{node.home}", {"amount": worth(BUDGET, node.home)})
            await insist(node, f"PUT {path_of(BUREAU)}/paying-out", {"pays_out": True})
            for account in (FIRM, BUREAU):
                await insist(node, f"PUT {path_of(account)}/holder", {"holder": HOLDER})

    async def trade(self, until: float) -> None:
        """What is under way at the end is left to the nodes."""
        tasks = []
        while self._nodes and time.time() < until:
            tasks.append(asyncio.create_task(self._remit(self._rng.choice(self._nodes))))
            await asyncio.sleep(REMIT_EVERY_S / len(self._nodes))
        for task in tasks:
            if not task.cancel():
                task.result()

    async def _remit(self, node: Node) -> None:
        rng = self._rng
        receiver = rng.choice([other for other in self._machine.plan.nodes if other is not node])
        # The large ones are over every lane's cap.
        dollars = rng.uniform(*rng.choice([(2, 50), (2, 50), (600, 1_500)]))
        body = self._order(node, receiver, rng.choice([BUREAU, BUREAU, BUREAU, FIRM]), dollars)
        body["timeout_s"] = rng.choice([1, 3, 8])
        if receiver.hostile and self._trusts_pieces:
            body = self._order(node, receiver, BUREAU, rng.uniform(2, 6) * HOSTILE_CAP) | {"timeout_s": 3}
        elif receiver.hostile:
            # Pieces that it sent back late would move the books while they are read.
            body["mode"] = "whole"
        elif rng.random() < 0.6:
            body |= await self._quote(node, body)
        twice = "quote" in body and rng.random() < 0.2
        await asyncio.gather(*(self._pay(node, body | {"key": body["key"] + end}) for end in ("", "b")[: 1 + twice]))
        if rng.random() < 0.4:
            await asyncio.sleep(rng.uniform(0, 0.2))
            await self._cancel(node, body["key"], keeps_cover=rng.random() < 0.5)
        for _ in range(3):
            await asyncio.sleep(LIST_EVERY_S)
            await self._look(node, f"GET {PAYMENTS}/{body['key']}")

    def _order(self, node: Node, receiver: Node, payee: str, dollars: float) -> Event:
        return {
            "key": next(self._keys),
            "to": receiver.address(payee),
            "amount": worth(dollars, node.home),
            "payee": {"name": self._rng.choice(list(NAMES))},
            "mode": "atomic",
        }

    async def _quote(self, node: Node, body: Event) -> Event:
        """Gives the field that pays the quote, if there is one."""
        asked = {field: body[field] for field in ("key", "to", "amount", "payee")} | {"expires_in_s": QUOTE_S}
        if self._rng.random() < 0.5:
            quote = (await _in_batch(node, FIRM, "quotes", asked)).get("quote")
        else:
            reply = await call(node, f"POST {path_of(FIRM)}/quotes", asked, FIRM)
            quote = reply.json() if reply.status == 200 else None
        if not quote:
            return {}
        self._machine.record.add("firm quote", node=node.name, asked=asked, quote=quote)
        return {"quote": quote["id"]}

    async def _pay(self, node: Node, body: Event) -> Event | None:
        self._machine.record.add("remittance", id=order_id(node.name, FIRM, body["key"]), body=body)
        await self._machine.record.sync()
        return await self._look(node, f"POST {PAYMENTS}?wait_s=0", body)

    async def _cancel(self, node: Node, key: str, keeps_cover: bool) -> None:
        self._machine.record.add("recall", id=order_id(node.name, FIRM, key), keeps_cover=keeps_cover)
        await self._machine.record.sync()
        await call(node, f"POST {PAYMENTS}/{key}/cancel?wait_s=0&cover={str(keeps_cover).lower()}")

    async def _look(self, node: Node, request: str, body: object = b"") -> Event | None:
        asked, reply = time.time(), await call(node, request, body, FIRM)
        if reply.status not in (200, 202):
            return None
        payment: Event = reply.json()
        name = order_id(node.name, FIRM, payment["order"]["key"])
        self._machine.record.add("remittance seen", id=name, asked=asked, payment=payment)
        return payment

    async def serve(self) -> None:
        await asyncio.gather(*map(self._serve, self._nodes))

    async def _serve(self, node: Node) -> None:
        """Two clerks race for each remittance."""
        while True:
            await asyncio.sleep(LIST_EVERY_S)
            reviews = (await get(node, f"{path_of(BUREAU)}/remittances"))["reviews"]
            for review in reviews:
                self._machine.record.add("offered", node=node.name, id=review["id"], amount=review["amount"])
            await asyncio.gather(
                *(self._hand_over(node, review, clerk) for review in reviews for clerk in self._rng.sample(CLERKS, 2))
            )

    async def _hand_over(self, node: Node, review: Event, clerk: str) -> None:
        request = f"POST {path_of(BUREAU)}/remittances/{review['id']}"
        if clerk == CLERKS[0]:
            has_it = (await call(node, f"{request}/take", {"key": clerk}, BUREAU)).status == 200
        else:
            has_it = "review" in await _in_batch(
                node, BUREAU, "remittances", {"id": review["id"], "take": {"key": clerk}}
            )
        if not has_it:
            return
        decision = review["memo"] or random.Random(review["id"] + clerk).choice([PAID_OUT, PAID_OUT, RETURNED])
        self._machine.record.add("taken", id=review["id"], clerk=clerk, decision=decision)
        await self._machine.record.sync()
        await call(node, f"{request}/{decision}", {"reference" if decision == PAID_OUT else "reason": clerk}, BUREAU)

    async def finish(self) -> None:
        """After the faults each firm has one remittance paid out and one returned, and waits for all to end."""

        async def finish(node: Node) -> None:
            await asyncio.gather(*(self._probe(node, decision) for decision in (PAID_OUT, RETURNED)))
            payments = [entry["sent"] async for entry in history(node, FIRM) if "sent" in entry]
            await asyncio.gather(*(self._await_end(node, payment) for payment in payments))
            while any(
                Decimal(row["reserved"]) > Decimal(row["lost"]) for row in (await get(node, path_of(FIRM)))["balances"]
            ):
                await asyncio.sleep(RETRY_S)

        await asyncio.gather(*map(finish, self._nodes))

    async def _probe(self, node: Node, decision: str) -> None:
        receiver = next(it for it in self._machine.plan.honest if it is not node and it.home == node.home)
        body = self._order(node, receiver, BUREAU, 1) | {"memo": decision}
        while not ((quote := await self._quote(node, body)) and await self._pay(node, body | quote)):
            body["key"] = next(self._keys)
            await asyncio.sleep(RETRY_S)
        await self._await_end(node, await get(node, f"{PAYMENTS}/{body['key']}"))

    async def _await_end(self, node: Node, payment: Event) -> None:
        order = payment["order"]
        if any(hostile.key.node_id in order["to"] for hostile in self._machine.plan.hostile):
            return
        while payment["state"] not in ("failed", "returned") and status_of(payment) not in DECIDED:
            await asyncio.sleep(RETRY_S)
            payment = await self._look(node, f"POST {PAYMENTS}/{order['key']}/refresh") or payment
