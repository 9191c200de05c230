"""A machine's record: one JSON event to a line, only ever appended to."""

import asyncio
import json
import os
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


def read_events(path: Path) -> list[Event]:
    """Every whole line. A loss of power may have torn some that were not synced."""
    events = []
    for line in path.read_bytes().splitlines():
        try:
            events.append(json.loads(line))
        except ValueError:
            continue
    return events


class Record:
    def __init__(self, path: Path) -> None:
        self.earlier = read_events(path) if path.exists() else []
        self._file = path.open("ab", buffering=0)
        self._file.write(b"\n")

    def add(self, kind: str, **fields: object) -> None:
        event = {"kind": kind, "t": time.time(), **fields}
        line = json.dumps(event, separators=(",", ":"), default=str)
        self._file.write(line.encode() + b"\n")

    async def sync(self) -> None:
        await asyncio.to_thread(os.fsync, self._file.fileno())

    def earlier_of(self, kind: str) -> list[Event]:
        """What earlier runs of the same command recorded."""
        return [event for event in self.earlier if event["kind"] == kind]
