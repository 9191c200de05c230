"""Clients that record every answer while processes fail, and checks that are proved on doctored records.

STORM_SEED and STORM_SECONDS set the draws and the length, and STORM_RECORD names a file for the record.
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from decimal import Decimal
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

from journal_rig import Proxy
from operators import HOST, Node, Operator, Output, SetupError, need
from pairs import Pair

SEED = int(os.environ.get("STORM_SEED", "1"))
SECONDS = float(os.environ.get("STORM_SECONDS", "8"))
PATIENCE_S = 120 + SECONDS
RETRY_S = 0.2
Record = dict[str, Any]
Check = Callable[[Record], Iterable[object]]
Doctor = Callable[[Record], object]
RECORD: Record = defaultdict(list)
CHECKS: dict[Check, Doctor] = {}


def draws(name: str) -> random.Random:
    return random.Random(f"{SEED}/{name}")


def note(kind: str, **event: object) -> None:
    RECORD[kind].append(event | {"t": time.time()})


def total(rows: Iterable[Any], field: str = "amount") -> Decimal:
    return sum((Decimal(row[field]) for row in rows), Decimal())


@dataclass
class Member:
    role: str
    config: Path
    process: subprocess.Popen[bytes]

    @property
    def data(self) -> Path:
        config = tomllib.loads(self.config.read_text())
        return self.config.parent / str(config.get("process", config)["data"])


class Site:
    """A node or hub with its mirrors, and perhaps a standby. What it dials goes through proxies."""

    def __init__(self, owner: Operator, standby: bool = False) -> None:
        self.owner, self.net, self.name = owner, owner.net, owner.name
        self.proxies: list[Proxy] = []
        self.rng = draws(self.name)
        if isinstance(owner, Node):
            owner.edit_settings(lambda text: re.sub(rf"{HOST}:(\d+)", self._proxy, text))
        pair = Pair(owner) if standby else None
        self.adopt()
        if pair:
            self.instances = [Member(owner.role, *it) for it in zip(pair.configs, pair.processes, strict=True)]
        for it in self.instances:
            it.config.write_text(re.sub(rf'(?<= address = "){HOST}:(\d+)', self._proxy, it.config.read_text()))
            self.restart(it)
        self.await_health()

    def adopt(self) -> None:
        """Takes over the processes that its owner has started."""
        configs = sorted(self.owner.folder.glob("mirror-*/tallow.toml"))
        self.mirrors = [Member("mirror", *it) for it in zip(configs, self.owner.mirrors, strict=True)]
        self.instances = [Member(self.owner.role, self.owner.config, self.owner.process)]

    def _proxy(self, address: re.Match[str]) -> str:
        self.proxies.append(Proxy(self.net, int(address[1])))
        return f"{HOST}:{self.proxies[-1].port}"

    def kill(self, member: Member) -> None:
        if (code := member.process.poll()) is not None:
            note("deaths", config=str(member.config), code=code, log=self.owner.log.read_text()[-400:])
        member.process.kill()
        member.process.wait()

    def start(self, member: Member) -> None:
        log = self.owner.log.with_suffix(".mirrors") if member.role == "mirror" else self.owner.log
        member.process = self.net.spawn(member.role, member.config, log, self.owner.environment)
        self.owner.process, self.owner.mirrors = self.instances[0].process, [it.process for it in self.mirrors]

    def restart(self, member: Member) -> None:
        self.kill(member)
        self.start(member)

    def await_health(self) -> None:
        def is_well() -> bool:
            time.sleep(RETRY_S)
            journal = self.command("status").json()["journal"]
            has_standby = len(self.instances) == 1 or journal["standby"]["can_take_over"]
            has_copies = all(it["connected"] and it["caught_up"] for it in journal["mirrors"])
            return has_standby and has_copies and not journal["disk_is_behind"]

        need(f"{self.name} to catch up", is_well, PATIENCE_S)

    def suffer(self) -> None:
        """One fault. It returns once every voter has caught up, so only one is ever bad."""
        member = self.rng.choice(self.rng.choice([self.instances, self.instances, self.mirrors]))
        fault = self.rng.choice(["kill", "pause", "cut", "empty disk", "old disk"])
        seconds = self.rng.uniform(0.1, self.rng.choice([1, 2, 6]))
        note("faults", site=self.name, role=member.role, fault=fault, seconds=seconds)
        old = member.data.with_suffix(".earlier")
        if fault == "cut":
            for proxy in self.rng.sample(self.proxies, self.rng.randint(1, len(self.proxies))):
                proxy.is_cut = True
            time.sleep(seconds)
            for proxy in self.proxies:
                proxy.is_cut = False
        elif fault == "pause":
            member.process.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            member.process.send_signal(signal.SIGCONT)
        elif fault == "old disk":
            self.kill(member)
            subprocess.run(["cp", "-a", member.data, old], check=True)
            self.start(member)
            self.await_health()
            time.sleep(seconds)
            self.kill(member)
            shutil.rmtree(member.data)
            old.rename(member.data)
            self.start(member)
        else:
            self.kill(member)
            if fault == "empty disk":
                shutil.rmtree(member.data)
            time.sleep(seconds)
            self.start(member)
        self.await_health()
        time.sleep(self.rng.uniform(0, 3))

    def command(self, *arguments: str | Path) -> Output:
        """Runs it until its outcome is known."""
        deadline = time.monotonic() + PATIENCE_S
        while (output := self.owner.run(*arguments, "--json")).code in (1, 4):
            if time.monotonic() > deadline:
                raise SetupError(f"{self.name} never answered {arguments}: {output}")
            time.sleep(RETRY_S)
        return output

    def _answers(self, request: str, data: str | None, token: str | None) -> Iterator[tuple[int, str]]:
        """Asks each instance in turn, for as long as more answers are wanted."""
        deadline, last = time.monotonic() + PATIENCE_S, None
        while time.monotonic() < deadline:
            for instance in self.instances:
                try:
                    api = tomllib.loads(instance.config.read_text())["api"]
                    connection = HTTPConnection(api["listen"], timeout=50)
                    headers = {"Authorization": f"Bearer {token or api['admin_token']}", "Connection": "close"}
                    connection.request(*request.split(), data, headers)
                    with connection.getresponse() as answer:
                        last = answer.status, answer.read().decode()
                except (OSError, HTTPException):
                    continue
                yield last
            yield 503, "null"
            time.sleep(RETRY_S)
        raise SetupError(f"{self.name} never ended {request} {(data or '')[:300]}: {last}")

    def ask(
        self, request: str, body: object = None, token: str | None = None, gives_up: Callable[[], bool] = bool
    ) -> tuple[int, Any]:
        """Repeats the request until its answer is final."""
        answers = self._answers(request, None if body is None else json.dumps(body), token)
        status, text = next(it for it in answers if it[0] not in (202, 429, 503) or gives_up())
        return status, json.loads(text or "null")

    def get(self, path: str) -> Any:
        status, answer = self.ask(f"GET {path}")
        if status != 200:
            raise SetupError(f"GET {path} at {self.name}: {status} {answer}")
        return answer

    def batch(self, path: str, lines: list[Any]) -> list[Any]:
        """Each line's final answer. The others are sent again, as the manual says."""
        final: dict[int, Any] = {}
        deadline = time.monotonic() + PATIENCE_S
        while left := [number for number in range(len(lines)) if number not in final]:
            data = "".join(json.dumps(lines[number]) + "\n" for number in left)
            text = next(text for status, text in self._answers(f"POST {path}", data, None) if status == 200)
            for answer in map(json.loads, text.splitlines()):
                if left[answer["line"]] in final:
                    note("second answers", answer=answer)
                is_pending = answer.get("payment", {}).get("state") == "pending"
                if not is_pending and answer.get("error", {}).get("code") not in ("busy", "unavailable"):
                    final[left[answer["line"]]] = answer
            if time.monotonic() > deadline:
                raise SetupError(f"{self.name} never ended a batch: {text[:500]}")
            time.sleep(RETRY_S * (len(final) < len(lines)))
        return [final[number] for number in range(len(lines))]

    def history(self, account: str, kind: str) -> list[Any]:
        entries, before = [], ""
        while True:
            page = self.get(f"/v1/accounts/{account}/history?limit=1000{before}")
            entries += [entry[kind] for entry in page["entries"] if kind in entry]
            if page["next"] is None:
                return entries
            before = f"&before={page['next']}"

    def balance(self, account: str) -> str:
        return str(total(self.get(f"/v1/accounts/{account}")["balances"], "balance"))

    def is_at_rest(self) -> bool:
        status = self.get("/v1/status")
        is_busy = any(status[it] for it in ("pending_payments", "pending_payouts", "bundles_in_flight", "down_hubs"))
        return not is_busy and all(it["reconciled"] for it in self.get("/v1/books"))


@contextmanager
def repeating(*works: Callable[[], object]) -> Iterator[None]:
    """Does each again and again, in a thread of its own, until the block ends."""
    ended = threading.Event()

    def loop(work: Callable[[], object]) -> None:
        work()
        while not ended.wait(0.05):
            work()

    with ThreadPoolExecutor(len(works) + 1) as pool:
        loops = [pool.submit(loop, work) for work in works]
        try:
            yield
        finally:
            ended.set()
        for it in loops:
            it.result()


def race(*works: Callable[[], Any]) -> list[Any]:
    with ThreadPoolExecutor(len(works)) as pool:
        return list(pool.map(lambda work: work(), works))


def check(doctor: Doctor) -> Callable[[Check], Check]:
    """A check yields what is wrong with a record. It must yield something once `doctor` has altered a sound one."""

    def register(it: Check) -> Check:
        CHECKS[it] = doctor
        return it

    return register


def nudge(row: Any, field: str, by: str = "0.000000001") -> None:
    row[field] = str(Decimal(row[field]) + Decimal(by))


@check(lambda record: record["deaths"].append({}))
def no_process_dies_of_itself(record: Record) -> Iterable[object]:
    return list(record["deaths"])


@check(lambda record: record["second answers"].append({}))
def a_line_is_answered_once(record: Record) -> Iterable[object]:
    return list(record["second answers"])


def verdict(summary: object) -> tuple[bool, str]:
    text, wrong = json.dumps(RECORD, default=str), []
    if file := os.environ.get("STORM_RECORD"):
        Path(file).write_text(text)
    for it, doctor in CHECKS.items():
        record = defaultdict(list, json.loads(text))
        if found := list(it(record)):
            wrong.append(f"{it.__name__} fails {len(found)} times: {str(found[:2])[:2500]}")
            continue
        doctor(record)
        if not list(it(record)):
            wrong.append(f"{it.__name__} passes a doctored record")
    faults = dict(Counter(it["fault"] for it in RECORD["faults"]))
    line = f"seed {SEED}: {len(CHECKS) - len(wrong)} of {len(CHECKS)} checks hold; {summary}; faults {faults}"
    return not wrong, "\n".join([*wrong, line])
