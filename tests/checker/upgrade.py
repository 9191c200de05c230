"""Moves a machine's processes to the new release under traffic and faults, in no helpful order."""

import asyncio
import signal
import time

from faults import Faults
from machine import Machine
from plan import Process

# The stretch of the traffic in which they move. Routes mix the releases all through it.
FIRST_SHARE, LAST_SHARE = 0.1, 0.8


async def upgrade(machine: Machine, faults: Faults, until: float) -> None:
    rng, programs, seconds = machine.draws("upgrade"), machine.programs, until - time.time()
    if not programs.old:
        return
    # After a loss of power all start on the new program, since the old cannot read what that wrote.
    machine.record.add("upgrade")
    await machine.record.sync()

    async def move(process: Process) -> None:
        await asyncio.sleep(seconds * rng.uniform(FIRST_SHARE, LAST_SHARE))
        async with faults.alone(process.pair or [process]):
            machine.record.add("fault", fault=f"upgrade {process.role}", target=process.name, seconds=0)
            await machine.processes.stop(process, rng.choice([signal.SIGKILL, signal.SIGTERM]))
            # An old instance exits once a new one has served, and then needs the new program too.
            programs.moved.update([process, *process.pair])
            machine.processes.start(process)
            machine.record.add("fault over", target=process.name)

    await asyncio.gather(*map(move, machine.own))
    programs.old = None
    machine.record.add("upgraded")
