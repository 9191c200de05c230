"""Payments of a cent from one node to another, in batches, and what they leave on the disks."""

import subprocess
from decimal import Decimal
from pathlib import Path

from operators import Node, need

BATCH, CENT = 1_000, Decimal("0.01")


def retain_nothing(node: Node) -> None:
    node.must("backup", "set", node.net.folder / "store")
    node.must("backup", "retain", "0")


def pay(node: Node, to: str, first: int) -> None:
    """One batch, whose keys count from `first`."""
    lines = "".join(f'{{"key":"{key}","to":"{to}","amount":"0.01"}}\n' for key in range(first, first + BATCH)).encode()

    def is_paid() -> bool:
        return node.request("POST", "/v1/accounts/main/batches", lines)[1].count(b'"complete"') == BATCH

    need(f"the batch from {first}", is_paid, 120)


def megabytes(folder: Path) -> int:
    counted = subprocess.run(["du", "-sB1000000", folder], capture_output=True, text=True, check=False)
    return int(counted.stdout.split()[0])
