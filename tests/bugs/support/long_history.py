"""A history that is long enough to move to the store."""

import json
import time
from pathlib import Path

from operators import Node, need

BATCH = 500
PAYMENTS = "/v1/accounts/main/payments"
PAYER = dict.fromkeys(["name", "address", "country", "date_of_birth", "identifier"], "p" * 256)


def order(to: str, number: int) -> dict[str, object]:
    """It pays a cent, and leaves about 3,400 bytes at a node that pays itself."""
    return {"key": f"key-{number}.", "to": to, "amount": "0.01", "memo": "m" * 256, "payer": PAYER}


def pay_all(node: Node, to: str, numbers: range) -> None:
    left, deadline = list(numbers), time.monotonic() + 200
    while left and time.monotonic() < deadline:
        batch, left = left[:BATCH], left[BATCH:]
        lines = "\n".join(json.dumps(order(to, number)) for number in batch)
        answers = map(json.loads, node.request("POST", "/v1/accounts/main/batches", lines.encode())[1].splitlines())
        done = {it["line"] for it in answers if it.get("payment", {}).get("state") == "complete"}
        left = [number for line, number in enumerate(batch) if line not in done] + left
    need("every payment", lambda: not left, 0)


def share_on_disk(file: Path) -> float:
    return file.stat().st_blocks * 512 / file.stat().st_size


def move_to_store(node: Node) -> Path:
    """Pays an account `shop` until all earlier history has left the disk. Gives the store."""
    store = node.net.folder / "store"
    pay_all(node, node.open_account("shop", "USD"), range(18_000))
    node.must("backup", "set", store)
    need("retention to begin", lambda: node.run("backup", "retain", "0").code == 0)
    need("old rows to be dropped", lambda: share_on_disk(node.folder / "data/history/rows") < 0.9, 120)
    return store
