"""Which release each process and command runs."""

import asyncio
from dataclasses import dataclass, field
from pathlib import Path

from plan import Process


@dataclass
class Programs:
    """`old` is set until this machine's upgrade ends. Meanwhile `moved` have the new program."""

    new: Path
    old: Path | None = None
    moved: set[Process] = field(default_factory=set)

    def of(self, process: Process) -> Path:
        return self.old if self.old and process not in self.moved else self.new

    async def run(self, *words: str) -> tuple[int, str]:
        """Gives a command's exit code, and its output or else its errors."""
        pipe = asyncio.subprocess.PIPE
        child = await asyncio.create_subprocess_exec(self.old or self.new, *words, stdout=pipe, stderr=pipe)
        try:
            output, errors = await child.communicate()
        except asyncio.CancelledError:
            if child.returncode is None:
                child.kill()
            await child.wait()
            raise
        code = await child.wait()
        return code, (errors if code else output).decode()
