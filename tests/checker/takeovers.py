"""Faults that last until service goes on without the process: an instance of a node or hub, or a gateway."""

import asyncio
import contextlib
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

from machine import Machine
from plan import TILL, Node, Process
from web import CUSTOMER, RETRY_S, get, insist, path_of

# Other faults may have the mirrors meanwhile, and a standby waits 30 s for a primary that was replaying its log.
TAKEOVER_S = 90
# Longer than any fault keeps a primary from a mirror that has restarted.
UNWITNESSED_S = 30
# For a primary to dial such a mirror again and bring it up to date.
WITNESSED_S = 10
STEADY_TRIES = 3
RESTART, THIRD, WRITE_OFF = "restart", "third mirror", "write-off"
# The words of each wait. The first that match name it. All but the first are those of 0873548, before an upgrade.
WAITS = {
    THIRD: ("since a voter that has restarted may have lost commits", "every standby, or the third mirror"),
    RESTART: ("the last primary: a mirror has restarted",),
    WRITE_OFF: ("the last primary: it went on without mirror",),
}
WAITS_FOR_HUB = "to show that the books are not old"
# A wait that ends by itself within this is none.
PASSING_S = 5
Act = Callable[[Process, float], Awaitable[None]]
# Keeps other faults off some processes.
Alone = Callable[[list[Process]], contextlib.AbstractAsyncContextManager[None]]
Loss = Callable[[Process], contextlib.AbstractAsyncContextManager[None]]


class Takeovers:
    def __init__(self, machine: Machine, alone: Alone) -> None:
        self._machine, self._processes, self._alone = machine, machine.processes, alone

    def acts(self) -> dict[str, Act]:
        return {**self.losing_acts(), "hand over": self._hand_over}

    def losing_acts(self) -> dict[str, Act]:
        return {f"take over from a {name}": partial(self._lose_each, loss) for name, loss in self._losses().items()}

    def gateway_acts(self) -> dict[str, Act]:
        return {f"commit past a {name} gateway": partial(self._bypass, loss) for name, loss in self._losses().items()}

    def _losses(self) -> dict[str, Loss]:
        return {"killed": self._killed, "frozen": self._frozen, "cut off": self._cut_off}

    async def _lose_until(self, kind: str, loss: Loss, lost: Process, work: Callable[[], Awaitable[object]]) -> None:
        since, served = time.time(), False
        async with loss(lost):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(work(), TAKEOVER_S)
                served = True
        self._machine.record.add(kind, lost=lost.name, seconds=time.time() - since, served=served)

    async def _lose_each(self, loss: Loss, first: Process, _seconds: float) -> None:
        """Whichever was the primary, one of the two losses needs a takeover. A wait only puts that off."""
        waited = any([await self._lose(loss, first, instance, steady=False) for instance in first.pair])
        # Faults on other machines may still restart a mirror.
        for _ in range(STEADY_TRIES):
            if not waited:
                return
            async with self._alone(first.mirrors):
                await asyncio.sleep(WITNESSED_S)
                waited = any([await self._lose(loss, first, instance, steady=True) for instance in first.pair])

    async def _lose(self, loss: Loss, first: Process, lost: Process, steady: bool) -> bool:
        """A mirror that has restarted may have lost commits. Says whether the standby waited for the lost instance."""
        other = next(instance for instance in first.pair if instance is not lost)
        since, logged = time.time(), len(self._processes.log(other))

        def wait() -> str:
            lines = self._processes.log(other)[logged:].splitlines()
            said = ((cause, line) for line in reversed(lines) for cause in WAITS)
            return next((cause for cause, line in said if any(words in line for words in WAITS[cause])), "")

        serving = asyncio.create_task(self._served(first, lost))
        async with loss(lost):
            while not serving.done() and not wait() and time.time() < since + TAKEOVER_S:
                await asyncio.wait([serving], timeout=RETRY_S)
            await asyncio.wait([serving], timeout=min(PASSING_S, since + TAKEOVER_S - time.time()))
            waited = "" if serving.done() else wait()
        if waited:
            await asyncio.wait([serving], timeout=since + TAKEOVER_S - time.time())
        facts = {"served": serving.done() and not serving.exception(), "waited": waited, "steady": steady}
        serving.cancel()
        self._machine.record.add("takeover", lost=lost.name, since=since, seconds=time.time() - since, **facts)
        return bool(waited)

    async def _bypass(self, loss: Loss, gateway: Process, seconds: float) -> None:
        """Lasts until each node that uses it has committed a change."""

        async def commit(node: Node) -> None:
            await insist(node, f"POST {path_of(TILL)}/invoices", {"key": f"{time.time()}", "amount": "1"})

        users = [node for node in self._machine.honest if node.gateway]
        await self._lose_until(
            "no gateway", loss, gateway, lambda: asyncio.gather(asyncio.sleep(seconds), *map(commit, users))
        )

    async def _served(self, first: Process, lost: Process) -> None:
        """With standbys a read waits for a commit, so only a primary answers it."""
        if isinstance(first, Node) and isinstance(lost, Node):
            first.serving_api = first.apis_other_than(lost.api)[0]
            await get(first, CUSTOMER)
        else:
            await self._machine.ledger.insist(first.name, "balances")

    @contextlib.asynccontextmanager
    async def _killed(self, instance: Process) -> AsyncIterator[None]:
        await self._processes.stop(instance)
        yield
        self._processes.start(instance)

    @contextlib.asynccontextmanager
    async def _frozen(self, instance: Process) -> AsyncIterator[None]:
        self._processes.send(instance, signal.SIGSTOP)
        yield
        self._processes.send(instance, signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def _cut_off(self, instance: Process) -> AsyncIterator[None]:
        """Its clients can still reach it. Its standby dials hubs by the journal's addresses, which may be its proxies."""
        logged = {other: len(self._processes.log(other)) for other in instance.pair if other is not instance}

        async def spare_hubs() -> None:
            while not any(WAITS_FOR_HUB in self._processes.log(other)[start:] for other, start in logged.items()):
                await asyncio.sleep(RETRY_S)

        def flows(source: Process, sink: Process) -> bool:
            return instance in (source, sink) and not (sparing.done() and "hub" in (source.role, sink.role))

        sparing = asyncio.create_task(spare_hubs())
        with self._machine.proxies.held(flows):
            await asyncio.sleep(RETRY_S)
            yield
        sparing.cancel()

    async def _hand_over(self, first: Process, _seconds: float) -> None:
        """It is refused while no standby is ready."""
        config = self._processes.root / first.name / "tallow.toml"
        code, output = await self._machine.programs.run("handover", f"--config={config}")
        self._machine.record.add("handover", process=first.name, code=code, output=output)
