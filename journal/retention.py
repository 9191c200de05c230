"""Times one sender as its history moves to a folder, and then starts it on an empty disk.

PYTHONPATH=tests/bugs/support TALLOW_BIN=target/release/tallow python3 journal/retention.py 1 3 30

Each argument is a number of millions of payments at which to do that.
"""

import os
import shutil
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

from operators import Node, need, network
from restores import copies

BATCH, MILLION = 2_000, 1_000_000


def megabytes(folder: Path) -> int:
    counted = subprocess.run(["du", "-sB1000000", folder], capture_output=True, text=True, check=False)
    return int(counted.stdout.split()[0])


def pay(node: Node, to: str, first: int) -> None:
    api = tomllib.loads(node.config.read_text())["api"]
    url, token = f"http://{api['listen']}/v1/accounts/main/batches", f"Authorization: Bearer {api['admin_token']}"
    lines = "".join(f'{{"key":"{key}","to":"{to}","amount":"0.01"}}\n' for key in range(first, first + BATCH)).encode()
    curl = ["curl", "-s", "--noproxy", "*", "--data-binary", "@-", "-H", token, url]
    for _ in range(50):
        if subprocess.run(curl, input=lines, capture_output=True, check=False).stdout.count(b'"complete"') == BATCH:
            return
        time.sleep(0.1)
    sys.exit(f"the batch from {first} did not complete")


def cpu_s(node: Node) -> float:
    return sum(map(int, Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def pay_million(node: Node, to: str, million: int) -> None:
    began, cpu = time.monotonic(), cpu_s(node)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda first: pay(node, to, first), range(million * MILLION, (million + 1) * MILLION, BATCH)))
    peak = Path(f"/proc/{node.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    print(
        f"{million + 1} million: {MILLION / (time.monotonic() - began):.0f}/s, {cpu_s(node) - cpu:.1f} µs each,",
        f"peak {int(peak) // 1000} MB, disks {list(map(megabytes, copies(node)))} MB,",
        f"store {megabytes(node.net.folder / 'store' / node.key)} MB",
        flush=True,
    )


with network() as net:
    hub = net.hub("york", "USD:2")
    a, b, paid = net.node("a", hub, "1000000 USD"), net.node("b", hub, "100 USD"), 0
    for node, peer in [(a, b), (b, a)]:
        node.add_peer(peer, "50000 USD")
        node.must("backup", "set", net.folder / "store")
        node.must("backup", "retain", "0")
    other = b.open_account("other", "USD")
    need("the lane", lambda: a.pay(other, "1").complete)
    for millions in map(int, sys.argv[1:]):
        for million in range(paid, millions):
            pay_million(a, b.address, million)
        paid = millions
        a.stop()
        shutil.rmtree(a.folder / "data")
        began = time.monotonic()
        a.launch()
        need("a new payment", lambda: a.pay(other, "1").complete, 60)
        served = time.monotonic() - began
        pay(a, b.address, 0)
        need("the index", lambda: a.get("/v1/accounts/main/history?limit=1"), 300)
        print(f"on an empty disk: pays after {served:.1f} s, lists after {time.monotonic() - began:.1f} s")
        need("no key to pay twice", lambda: b.balance() == 100 + paid * MILLION * Decimal("0.01"))  # noqa: B023
        time.sleep(20)
        print(f"at rest: disks {list(map(megabytes, copies(a)))} MB", flush=True)
