"""The hubs, through `tallow ledger`."""

import asyncio
import json
from decimal import Decimal
from pathlib import Path
from typing import Any

from plan import Process, asset_of, hub_of
from programs import Programs
from web import RETRY_S

NEARLY_ALL = Decimal("0.9995")
REFUSED = 3


class Ledger:
    def __init__(self, programs: Programs, root: Path) -> None:
        self._programs, self._root = programs, root

    async def attempt(self, hub: str, *words: str, caller: Process | None = None) -> tuple[int, Any]:
        """Runs a command once, as `caller` or the operator. Gives its exit code and output."""
        key = f"{caller.name}/key" if caller else "operator.key"
        files = f"--config={self._root / hub / 'tallow.toml'}", f"--operator-key={self._root / key}"
        code, output = await self._programs.run("ledger", *words, "--json", *files)
        return code, output if code else json.loads(output)

    async def insist(self, hub: str, *words: str) -> Any:
        """Repeats a command until it succeeds."""
        while True:
            code, output = await self.attempt(hub, *words)
            if code == 0:
                return output
            await asyncio.sleep(RETRY_S)

    async def deposit(self, owner: str, amount: Decimal, method: str, key: str) -> None:
        await self.insist(hub_of(method), "deposit", owner, str(amount), asset_of(method), "--key", key)

    async def deposit_for(self, customer: str, owner: str, amount: Decimal, method: str, key: str) -> str:
        """Repeats it until it is booked, and gives what the command says has become of it."""
        words = ["deposit", owner, str(amount), asset_of(method), "--key", key, "--customer", customer]
        while True:
            code, output = await self.attempt(hub_of(method), *words)
            if code == 0:
                return "credited" if isinstance(output, dict) and output.get("state") == "credited" else "booked"
            if code == REFUSED and "returned" in output:
                return "returned"
            await asyncio.sleep(RETRY_S)

    async def drain(
        self, owner: str, hub: str, asset: str, caller: Process | None = None, share: Decimal = NEARLY_ALL
    ) -> None:
        """Withdraws a share of what `owner` has available, if the hub answers."""
        code, rows = await self.attempt(hub, "balances", owner, caller=caller)
        for (_, held), balance in [] if code else rows:
            if held == asset:
                most = int(Decimal(balance["available"]) * share)
                await self.attempt(hub, "withdraw", owner, str(most), asset, caller=caller)
