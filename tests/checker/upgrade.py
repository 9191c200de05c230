"""Moves a machine's processes to the new release under traffic, in no helpful order."""

import asyncio
import signal

from machine import Machine
from plan import Process

SPREAD_S = 4


async def upgrade(machine: Machine) -> None:
    rng, programs = machine.draws("upgrade"), machine.programs
    # After a loss of power all start on the new program, since the old cannot read what that wrote.
    machine.record.add("upgrade")
    await machine.record.sync()

    async def move(process: Process) -> None:
        await asyncio.sleep(rng.uniform(0, SPREAD_S))
        machine.record.add("fault", fault=f"upgrade {process.role}", target=process.name, seconds=0)
        await machine.processes.stop(process, rng.choice([signal.SIGKILL, signal.SIGTERM]))
        programs.moved.add(process)
        machine.processes.start(process)
        machine.record.add("fault over", target=process.name)

    await asyncio.gather(*map(move, machine.own))
    programs.old = None
