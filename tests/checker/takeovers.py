"""Faults that last until the other instance of a node or hub has taken over."""

import asyncio
import contextlib
import functools
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from machine import Machine
from plan import Node, Process
from web import CUSTOMER, RETRY_S, get

# Other faults may have the mirrors meanwhile, and a standby waits 30 s for a primary that was replaying its log.
TAKEOVER_S = 90
Loss = Callable[[Process], contextlib.AbstractAsyncContextManager[None]]


class Takeovers:
    def __init__(self, machine: Machine) -> None:
        self._machine, self._processes = machine, machine.processes

    def acts(self) -> dict[str, Callable[[Process, float], Awaitable[None]]]:
        losses: dict[str, Loss] = {"killed": self._killed, "frozen": self._frozen, "cut off": self._cut_off}
        acts = {f"take over from a {name}": functools.partial(self._lose_each, loss) for name, loss in losses.items()}
        return {**acts, "hand over": self._hand_over}

    async def _lose_each(self, loss: Loss, first: Process, _seconds: float) -> None:
        """Whichever was the primary, one of the two losses needs a takeover."""
        for instance in first.pair:
            since, served = time.time(), False
            async with loss(instance):
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._served(first, instance), TAKEOVER_S)
                    served = True
            self._machine.record.add("takeover", lost=instance.name, seconds=time.time() - since, served=served)

    async def _served(self, first: Process, lost: Process) -> None:
        """With standbys a read waits for a commit, so only a primary answers it."""
        if isinstance(first, Node) and isinstance(lost, Node):
            first.serving_port = next(port for port in first.api_ports if port != lost.api_port)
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
        """Its clients can still reach it."""
        with self._machine.proxies.held(lambda source, sink: instance in (source, sink)):
            await asyncio.sleep(RETRY_S)
            yield

    async def _hand_over(self, first: Process, _seconds: float) -> None:
        """It is refused while no standby is ready."""
        config = self._processes.root / first.name / "tallow.toml"
        code, output = await self._machine.programs.run("handover", f"--config={config}")
        self._machine.record.add("handover", process=first.name, code=code, output=output)
