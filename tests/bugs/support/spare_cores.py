"""For a set-up that needs a node to believe that its machine has time to spare."""

import os
import time
from pathlib import Path

from operators import Node, need

# A node reads its cores' load only after a quarter of a second and 24 rounds, so this gives it two readings.
ROUNDS, ROUND_S = 60, 0.01


def _ticks() -> tuple[int, int]:
    """Those that this process's cores have been idle, and all."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [list(map(int, line[1:8])) for line in lines if line[0] in cores]
    return sum(row[3] for row in rows), sum(map(sum, rows))


def await_spare_cores(node: Node, seconds: float) -> None:
    def are_half_idle() -> bool:
        idle_before, all_before = _ticks()
        for _ in range(ROUNDS):
            node.get("/v1/status")
            time.sleep(ROUND_S)
        idle, every = _ticks()
        return 2 * (idle - idle_before) >= every - all_before

    need("cores that are half idle", are_half_idle, seconds)
