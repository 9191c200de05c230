"""Keeps machines in step. Each shows how many steps it has done, and takes no commands."""

import asyncio
import contextlib

from machine import Machine
from web import PATIENCE_S, RETRY_S


class Steps:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self.done = len(machine.record.earlier_of("step"))

    async def listen(self) -> None:
        plan, index = self._machine.plan, self._machine.index
        await asyncio.start_server(self._show, plan.hosts[index], plan.step_ports[index])

    def _show(self, _: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(f"{self.done}\n".encode())
        writer.close()

    async def advance(self, name: str) -> None:
        self._machine.record.add("step", name=name)
        await self._machine.record.sync()
        self.done += 1

    async def wait_for_all(self) -> None:
        plan = self._machine.plan
        for host, port in zip(plan.hosts[: plan.drivers], plan.step_ports, strict=False):
            while (await steps_done_at(host, port) or 0) < self.done:
                await asyncio.sleep(RETRY_S)


async def steps_done_at(host: str, port: int) -> int | None:
    with contextlib.suppress(OSError, ValueError):
        async with asyncio.timeout(PATIENCE_S):
            reader, writer = await asyncio.open_connection(host, port)
            with contextlib.closing(writer):
                return int(await reader.readline())
    return None
