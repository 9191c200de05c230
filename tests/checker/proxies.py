"""TCP proxies that carry every connection that this machine's processes dial."""

import asyncio
import contextlib
import functools
import random
from collections import Counter
from collections.abc import Callable, Iterator

from plan import Plan, Process

# Picks flows by the process that sends and the one that receives.
Flows = Callable[[Process, Process], bool]

POLL_S = 0.05


class Proxies:
    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self._held: list[Flows] = []
        self._garbled: list[Flows] = []
        self._open: dict[asyncio.StreamWriter, tuple[Process, Process]] = {}
        # What the users of a gateway have sent, by the role of the process that got it.
        self.bytes_to: Counter[str] = Counter()

    async def listen(self, plan: Plan, machine: int) -> None:
        for (dialler, target), port in plan.proxy_ports.items():
            if dialler.machine == machine:
                carry = functools.partial(self._carry, dialler, target)
                await asyncio.start_server(carry, dialler.host, port)

    def held(self, flows: Flows) -> contextlib.AbstractContextManager[None]:
        """Holds bytes and closes back, and delivers them late."""
        return _in_force(self._held, flows)

    def garbled(self, flows: Flows) -> contextlib.AbstractContextManager[None]:
        """Replaces some of what is sent with noise."""
        return _in_force(self._garbled, flows)

    def reset(self, flows: Flows) -> None:
        """Breaks connections, and drops what they were holding."""
        for writer, (a, b) in self._open.items():
            if flows(a, b) or flows(b, a):
                writer.transport.abort()

    async def _carry(
        self,
        dialler: Process,
        target: Process,
        near_reader: asyncio.StreamReader,
        near: asyncio.StreamWriter,
    ) -> None:
        with (
            contextlib.closing(near),
            contextlib.suppress(OSError, asyncio.CancelledError),
        ):
            far_reader, far = await asyncio.open_connection(target.host, target.port)
            await asyncio.gather(
                self._pump(dialler, target, near_reader, far),
                self._pump(target, dialler, far_reader, near),
            )

    async def _pump(
        self,
        source: Process,
        sink: Process,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        self._open[writer] = source, sink
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                await self._wait_for_way(source, sink)
                if writer.is_closing():
                    break
                garbled = any(flows(source, sink) for flows in self._garbled)
                if garbled and self._rng.random() < 0.1:
                    data = self._rng.randbytes(len(data))
                self.bytes_to[sink.role] += len(data) if source.gateway else 0
                writer.write(data)
                await writer.drain()
        await self._wait_for_way(source, sink)
        del self._open[writer]
        writer.close()

    async def _wait_for_way(self, source: Process, sink: Process) -> None:
        while any(flows(source, sink) for flows in self._held):
            await asyncio.sleep(POLL_S)


@contextlib.contextmanager
def _in_force(rules: list[Flows], flows: Flows) -> Iterator[None]:
    rules.append(flows)
    try:
        yield
    finally:
        rules.remove(flows)
