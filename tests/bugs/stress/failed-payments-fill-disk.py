"""A customer with 1 USD adds rows to the node's history for good, at no cost, by payments that fail.

Each names an account that the peer does not have. With --control the customer has no money, so each is refused.
"""

import time
from pathlib import Path

from customer import Customer
from operators import network
from pairs import run

SECONDS, MOST_ROWS = 10, 5_000


def size(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


def main(control: bool) -> bool:
    with network() as net:
        node, peer = net.line(2)
        eve = Customer(node, "eve", "1 USD")
        order = {"to": peer.address.rsplit(".", 1)[0] + ".nobody", "amount": "5" if control else "0.001"}
        before, failed, until = size(node.folder / "data"), 0, time.monotonic() + SECONDS
        while time.monotonic() < until:
            outcomes = eve.batch([order | {"key": f"{time.time()}-{index}"} for index in range(500)])
            failed += sum(it.get("payment", {}).get("state") == "failed" for it in outcomes)
        grown = (size(node.folder / "data") - before) >> 20
        print(
            f"expected at most {MOST_ROWS} free rows in {SECONDS} s; saw {failed} failed payments and {grown} MiB, "
            f"with a balance of {node.balance('eve')}"
        )
        return failed > MOST_ROWS


run(main)
