"""What a peer can do with its own key, its own disk, its own wires and the public commands."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from decimal import Decimal

from machine import Machine
from market import Market
from plan import CAPITAL, Node, Process, asset_of, hub_of, worth
from web import call

# Longer than a packet lives after a conversion, and than most live without one.
LATE_S = 8
NEARLY_EXPIRED_S = (3.6, 4.9)
SPEND_TWICE = "spend twice"


class Hostile:
    def __init__(self, machine: Machine, market: Market) -> None:
        self._machine, self._market = machine, market
        self._rng = machine.draws("hostile")

    def acts(self) -> dict[str, Callable[[Node, float], Awaitable[None]]]:
        return {
            "fulfil late": self._fulfil_late,
            SPEND_TWICE: self._spend_twice,
            "crash with packets out": self._crash,
            "never fund": self._never_fund,
            "skim": self._skim,
            "lie about prices": self._lie,
            "garble": self.garble,
            "steal at the hub": self._steal,
        }

    async def _fulfil_late(self, node: Node, seconds: float) -> None:
        """Takes packets and captures for them, while its answers are held back."""

        def answers(source: Process, sink: Process) -> bool:
            return source is node and sink.role == "node"

        with self._machine.proxies.held(answers):
            await asyncio.sleep(max(seconds, LATE_S))

    async def _spend_twice(self, node: Node, seconds: float) -> None:
        """Runs on old books, out of its hubs' hearing, and spends the same credit again."""
        processes, proxies = self._machine.processes, self._machine.proxies

        def hubs(source: Process, sink: Process) -> bool:
            return source is node and sink.role == "hub"

        await processes.back_up(node)
        await asyncio.sleep(1)
        await processes.stop(node)
        with proxies.held(hubs):
            processes.start_on_backup(node)
            await asyncio.sleep(seconds + 1)
            await processes.stop(node)
            proxies.reset(hubs)
        processes.start(node)

    async def _crash(self, node: Node, _seconds: float) -> None:
        """It relays the most, and comes back just before its packets expire."""
        await self._machine.processes.stop(node)
        await asyncio.sleep(self._rng.uniform(*NEARLY_EXPIRED_S))
        self._machine.processes.start(node)

    async def _never_fund(self, node: Node, seconds: float) -> None:
        """Withdraws its own money, so that it can top up no hold."""
        ledger, owner = self._machine.ledger, node.key.public
        method = self._rng.choice(node.methods)
        await ledger.drain(owner, hub_of(method), asset_of(method), caller=node)
        await asyncio.sleep(seconds)
        key = f"{node.name} refill {time.time()}"
        await ledger.deposit(owner, worth(CAPITAL, method), method, key)

    async def _skim(self, node: Node, seconds: float) -> None:
        """Raises its fee under payments that were priced with the old one."""
        for fee in (self._rng.choice([3_000, 50_000]), 0):
            await call(node, "PUT /v1/fee", {"fee_ppm": fee})
            await asyncio.sleep(seconds / 2)

    async def _lie(self, node: Node, seconds: float) -> None:
        """Moves its price by just less than it would doubt, one way and then the other."""
        for factor in ("1.009", "0.991"):
            self._market.lies[node] = Decimal(factor)
            await asyncio.sleep(max(seconds / 2, 0.5))
        del self._market.lies[node]

    async def garble(self, process: Process, seconds: float) -> None:
        with self._machine.proxies.garbled(lambda source, _: source is process):
            await asyncio.sleep(seconds)

    async def _steal(self, node: Node, _seconds: float) -> None:
        """Gives orders that only the operator, or the account's owner, may give."""
        victim, method = self._rng.choice(node.lanes)
        for order, owner in (("deposit", node), ("withdraw", victim)):
            words = (order, owner.key.public, "1", asset_of(method))
            code, _ = await self._machine.ledger.attempt(hub_of(method), *words, caller=node)
            self._machine.record.add(
                "trespass",
                what=f"{node.name}: {order} for {owner.name}",
                let_in=code == 0,
            )
