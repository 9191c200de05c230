"""What the parts of one machine's run share."""

import asyncio
import random
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

from ledger import Ledger
from plan import Plan
from processes import Processes
from programs import Programs
from proxies import Proxies
from record import Record


class Machine:
    def __init__(self, plan: Plan, index: int, programs: Programs, root: Path, record: Record) -> None:
        self.plan, self.index, self.record = plan, index, record
        # Differs after a loss of power, so that no key or draw is made twice.
        self.life = f"m{index}r{len(record.earlier_of('start'))}"
        self.own = [process for process in plan.processes if process.machine == index]
        self.nodes = [node for node in plan.nodes if node.machine == index]
        self.honest = [node for node in self.nodes if not node.hostile]
        self.hubs = [hub.name for hub in plan.hubs.values() if hub.machine == index]
        self.programs = programs
        self.processes = Processes(programs, root, record)
        self.proxies = Proxies(self.draws("noise"))
        self.ledger = Ledger(programs, root)

    def draws(self, purpose: str) -> random.Random:
        return random.Random(f"{self.plan.seed} {self.life} {purpose}")

    async def within(self, seconds: float, what: str, work: Coroutine[Any, Any, object]) -> None:
        """Runs work that must end. If it does not, the record says so and the check fails."""
        try:
            await asyncio.wait_for(work, seconds)
        except TimeoutError:
            self.record.add("stuck", what=f"{what} took over {seconds} s")
