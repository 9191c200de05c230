"""The hubs, through `tallow ledger`."""

import asyncio
import json
from decimal import Decimal
from pathlib import Path
from typing import Any

from plan import NOBODY, Process, asset_of, hub_of
from web import RETRY_S

NEARLY_ALL = Decimal("0.9995")
REFUSED = 3


class Ledger:
    def __init__(self, binary: Path, root: Path) -> None:
        self._binary, self._root = binary, root

    async def attempt(self, hub: str, *words: str, caller: Process | None = None) -> tuple[int, Any]:
        """Runs a command once, as `caller` or the operator. Gives its exit code and output."""
        key = f"{caller.name}/key" if caller else "operator.key"
        child = await asyncio.create_subprocess_exec(
            self._binary,
            *("ledger", *words, "--json"),
            f"--config={self._root / hub / 'tallow.toml'}",
            f"--operator-key={self._root / key}",
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            output, errors = await child.communicate()
        except asyncio.CancelledError:
            if child.returncode is None:
                child.kill()
            await child.wait()
            raise
        code = await child.wait()
        return code, errors.decode() if code else json.loads(output)

    async def insist(self, hub: str, *words: str) -> Any:
        """Repeats a command until it succeeds."""
        while True:
            code, output = await self.attempt(hub, *words)
            if code == 0:
                return output
            await asyncio.sleep(RETRY_S)

    async def deposit(self, owner: str, amount: Decimal, method: str, key: str, *options: str) -> None:
        words = ["deposit", owner, str(amount), asset_of(method), "--key", key]
        await self.insist(hub_of(method), *words, *options)

    async def deposit_for_nobody(self, owner: str, amount: Decimal, method: str, key: str) -> None:
        """Repeats it until it is booked. The command then succeeds, or reports the return."""
        words = ["deposit", owner, str(amount), asset_of(method), "--key", key, "--customer", NOBODY]
        while True:
            code, output = await self.attempt(hub_of(method), *words)
            if code == 0 or (code == REFUSED and "returned" in output):
                return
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
