"""Interledger clients at every honest node, which hang up with packets out: a sender, a receiver and a wallet."""

import asyncio
import hashlib
import itertools
import time
from functools import partial

from btp import Btp, Handler
from ilp import FULFILLED, Prepare, condition_of, fulfill, outcome, reason, reject
from machine import Machine
from plan import ANSWERER, ASKER, WALLET, Node, worth
from wallet import Wallet
from web import RETRY_S

PACKETS_PER_S = 4
EXPIRY_S = 12
HANG_UP_EVERY_S = (1, 8)
# What a packet's data asks of its receiver.
TAKE, REFUSE, RECONNECT = "take", "refuse", "reconnect"
HABITS = {TAKE: 16, REFUSE: 2, RECONNECT: 2}
# So that the sender is back before the answer is.
RECONNECT_S = 0.5
# Of the answers of clients that dawdle, those that come up to so many seconds before or after the expiry.
LATE_SHARE, LATE_S = 0.1, 1.5


def _preimage(name: str) -> bytes:
    return hashlib.sha256(name.encode()).digest()


class Connectors:
    def __init__(self, machine: Machine, dawdles: bool) -> None:
        self._machine, self._rng = machine, machine.draws("connectors")
        self._names = (f"{machine.life}-{number}" for number in itertools.count())
        self._trades_until = 0.0
        self._askers = [Btp(node, ASKER, self._answer, machine.record) for node in machine.honest]
        handlers: dict[str, Handler] = {ANSWERER: self._answer, WALLET: Wallet(machine).answer}
        if dawdles:
            handlers = {name: partial(self._dawdle, handler) for name, handler in handlers.items()}
        self.links = self._askers + [
            Btp(node, *role, machine.record) for node in machine.honest for role in handlers.items()
        ]

    async def trade(self, until: float) -> None:
        self._trades_until = until
        async with asyncio.TaskGroup() as group:
            for link in self.links:
                group.create_task(self._keep_hanging_up(link, until))
            while self._askers and time.time() < until:
                asker = self._rng.choice(self._askers)
                receiver = self._rng.choice(self._machine.plan.honest)
                habit = self._rng.choices(list(HABITS), list(HABITS.values()))[0]
                group.create_task(self._send(asker, receiver, habit))
                await asyncio.sleep(self._rng.expovariate(PACKETS_PER_S * len(self._askers)))

    async def probe(self) -> None:
        """With no fault in force, both ends reconnect while a packet is out."""
        await asyncio.gather(*map(self._probe, self._askers))

    async def _probe(self, asker: Btp) -> None:
        honest = self._machine.plan.honest
        while await self._send(asker, honest[honest.index(asker.node) - 1], RECONNECT, probe=True) != FULFILLED:
            await asyncio.sleep(RETRY_S)

    async def _keep_hanging_up(self, link: Btp, until: float) -> None:
        while (pause := self._rng.uniform(*HANG_UP_EVERY_S)) < until - time.time():
            await asyncio.sleep(pause)
            link.hang_up()

    async def _send(self, asker: Btp, receiver: Node, habit: str, probe: bool = False) -> str | None:
        record, node, name = self._machine.record, asker.node, next(self._names)
        amount = worth(self._rng.uniform(0.05, 20), node.home)
        record.add("packet", id=name, node=node.name, receiver=receiver.name, amount=amount, probe=probe)
        await record.sync()
        terms = time.time() + EXPIRY_S, condition_of(_preimage(name)), receiver.address(ANSWERER)
        prepare = Prepare(amount, *terms, f"{name} {habit}".encode())
        asking = asyncio.create_task(asker.ask(prepare))
        if habit == RECONNECT and not (await asyncio.wait([asking], timeout=RECONNECT_S / 5))[0]:
            asker.hang_up()
        result = outcome(answer, prepare) if (answer := await asking) else None
        record.add("packet answer", id=name, outcome=result, **reason(answer or b""))
        return result

    async def _dawdle(self, handler: Handler, link: Btp, prepare: Prepare) -> bytes:
        answer = await handler(link, prepare)
        if time.time() < self._trades_until and self._rng.random() < LATE_SHARE:
            self._machine.record.add("lapse", node=link.node.name, account=link.account)
            await asyncio.sleep(prepare.expiry - time.time() + self._rng.uniform(-LATE_S, LATE_S))
        return answer

    async def _answer(self, link: Btp, prepare: Prepare) -> bytes:
        name, habit = prepare.data.decode().split()
        taken = habit != REFUSE
        facts = {"amount": prepare.amount, "condition": prepare.condition.hex(), "taken": taken}
        self._machine.record.add("packet in", id=name, node=link.node.name, **facts)
        await self._machine.record.sync()
        if habit == RECONNECT:
            link.hang_up()
            await asyncio.sleep(RECONNECT_S)
        return fulfill(_preimage(name)) if taken else reject("F99")
