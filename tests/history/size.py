"""Compares a sender whose long history is in a folder's store with a new one. Then it loses its disk, and its site.

Each argument is a number of millions of payments at which to do that. Thirty million take 18 GB of disk.
The old sender's files and its store are put out of the page cache all the while.
"""

import os
import re
import shutil
import statistics
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

from cents import BATCH, CENT, megabytes, pay, retain_nothing
from operators import Hub, Node, link, need, network
from restores import copies, restore_site

MILLION, MONEY = 1_000_000, 100_000_000
TRIALS, TRIAL = 5, 400_000
# A receiver is thrown away after this many, which spares the disk.
MOST_RECEIVED = 2 * MILLION
PAYING_S = 12
NAMES = (f"n{number}" for number in count())


def evict(folder: Path) -> None:
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError), Path(parent, name).open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def throw_away(node: Node) -> None:
    node.stop()
    node.stop_mirrors()
    for folder in [*copies(node), node.net.folder / "store" / node.key]:
        shutil.rmtree(folder, ignore_errors=True)


class Sender:
    def __init__(self, hub: Hub) -> None:
        self.hub, self.node, self.paid = hub, hub.net.node(next(NAMES), hub, f"{MONEY} USD"), 0
        self.receivers: list[str] = []
        retain_nothing(self.node)

    @contextmanager
    def receiver(self) -> Iterator[Node]:
        node = self.hub.net.node(next(NAMES), self.hub, "100 USD")
        link(self.node, node, "50000 USD")
        need("a route", lambda: self.node.quote(node.address, "1"))
        self.receivers.append(node.address)
        before = self.paid
        yield node
        need("each payment to have arrived once", lambda: node.balance() == 100 + (self.paid - before) * CENT)
        throw_away(node)

    def counters(self) -> list[float]:
        """Its CPU seconds, its commits, and those of them that took over 100 ms."""
        ticks = sum(map(int, Path(f"/proc/{self.node.process.pid}/stat").read_text().split()[13:15]))
        metrics = self.node.request("GET", "/metrics", None)[1].decode()
        commits = {float(le): float(n) for le, n in re.findall(r'commit_seconds_bucket\{le="(.*)"\} (.*)', metrics)}
        return [ticks / os.sysconf("SC_CLK_TCK"), max(commits.values()), max(commits.values()) - commits[0.1]]

    def send(self, label: str, payments: int) -> tuple[float, float]:
        """Two clients pay a new receiver as fast as they can. Gives the rate, and a batch's p99."""
        with self.receiver() as receiver, ThreadPoolExecutor(2) as pool:

            def timed(first: int) -> float:
                began = time.monotonic()
                pay(self.node, receiver.address, first)
                return time.monotonic() - began

            before, began = self.counters(), time.monotonic()
            times = list(pool.map(timed, range(self.paid, self.paid + payments, BATCH)))
            rate, p99 = payments / (time.monotonic() - began), statistics.quantiles(times, n=100)[-1]
            cpu, commits, slow = (now - then for now, then in zip(self.counters(), before))
            self.paid += payments
        peak = int(Path(f"/proc/{self.node.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
        print(
            f"{label}, to {self.paid / MILLION:g} million: {rate:.0f}/s, p99 {p99 * 1e3:.0f} ms,",
            f"{cpu / payments * 1e6:.1f} µs each, {slow:.0f} of {commits:.0f} commits over 100 ms, peak {peak} MiB,",
            f"disks {list(map(megabytes, copies(self.node)))} MB, load {os.getloadavg()[0]:.0f}",
        )
        return rate, p99


def compare(old: Sender) -> None:
    ratios = []
    for _ in range(TRIALS):
        new = Sender(old.hub)
        fresh = new.send("new", TRIAL)
        throw_away(new.node)
        ratios.append([it / base for it, base in zip(old.send("old", TRIAL), fresh)])
    rate, p99 = map(statistics.median, zip(*ratios))
    waits = re.findall(r"commits waited for the history's index.*", old.node.log.read_text())
    print(f"the old one has {rate:.0%} of a new one's rate and {p99:.0%} of its p99. Waits for its index: {waits}")


def start_on_empty_disk(old: Sender) -> None:
    node = old.node
    with old.receiver() as receiver:
        node.stop()
        shutil.rmtree(node.folder / "data")
        evict(node.net.folder)
        began = time.monotonic()
        node.launch()
        pay(node, receiver.address, old.paid)
        old.paid += BATCH
        print(f"on an empty disk: pays after {time.monotonic() - began:.1f} s,", end=" ")
        pay(node, old.receivers[0], 0)
        print(f"repeats its oldest keys after {time.monotonic() - began:.1f} s,", end=" ")
        need("the index", lambda: node.get("/v1/accounts/main/history?limit=1"), 300)
        print(f"and lists after {time.monotonic() - began:.1f} s")
    need("no key to be charged twice", lambda: node.balance() == MONEY - old.paid * CENT)
    print(f"the repeats paid nothing. The store has {megabytes(node.net.folder / 'store')} MB")


def lose_site(old: Sender) -> None:
    node, first = old.node, old.paid
    with old.receiver() as receiver:
        until = time.monotonic() + PAYING_S
        while time.monotonic() < until:
            pay(node, receiver.address, old.paid)
            old.paid += BATCH
        destroyed_at = time.time()
        restore_site(node)
        pay(node, receiver.address, old.paid)
        old.paid += BATCH
        lost_from = node.get("/v1/status")["journal"]["restore"]["from"] / 1e3
        print(f"destroyed: lost {destroyed_at - lost_from:.1f} s, and pays after {time.time() - destroyed_at:.1f} s")
        for key in range(first, old.paid, BATCH):
            pay(node, receiver.address, key)
        pay(node, old.receivers[0], 0)
        node.must("restore", "--finish")
    need("each key to be charged once", lambda: node.balance() == MONEY - old.paid * CENT)
    print("each repeat arrived once, and was charged once")


with network() as net:
    sender = Sender(net.hub("york", "USD:2"))
    net.repeat(0.1, lambda: evict(sender.node.folder / "data"))
    net.repeat(5, lambda: evict(net.folder / "store" / sender.node.key))
    for size in (int(millions) * MILLION for millions in sys.argv[1:]):
        while (left := size - sender.paid) > 0:
            sender.send("filling", max(TRIAL, min(left, MOST_RECEIVED)))
        compare(sender)
        start_on_empty_disk(sender)
        lose_site(sender)
