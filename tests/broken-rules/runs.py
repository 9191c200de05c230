"""The ways to put a build on trial. Each takes the environment that chooses the fault, and gives what was printed."""

import os
import signal
import socket
import subprocess
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
COPY = ROOT / "target" / "broken-rules"
TALLOW = str(COPY / "target" / "release" / "tallow")
CALM = str(HERE / "calm.toml")
# A launcher claims a block of ports by listening on the first.
PORT_BLOCKS = range(12_000, 32_000, 64)

Run = Callable[[dict[str, str]], str]


def start(environment: dict[str, str], folder: str | Path, *arguments: str) -> subprocess.Popen[str]:
    pipe = subprocess.PIPE
    return subprocess.Popen([TALLOW, *arguments], cwd=folder, env=environment, stdout=pipe, stderr=pipe, text=True)


def finish(process: subprocess.Popen[str]) -> str:
    output, errors = process.communicate()
    # A panic or an error is no finding: it is the audit that is on trial here.
    if process.returncode not in (0, 1) or not output:
        raise SystemExit(f"{process.args!r} failed:\n{errors[-2000:]}")
    return output


def sim(*arguments: str) -> Run:
    return partial(simulate, arguments)


def sweep(environment: dict[str, str], until: str | None = None) -> str:
    """400 short worlds. It stops at the first finding that has the words `until`."""
    command = [TALLOW, "sim", "--short", "--seeds", "400"]
    if until is None:
        return simulate(tuple(command[2:]), environment)
    # Each seed is a process of its own, so the whole group is ended.
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, process_group=0
    ) as process:
        found = next((line for line in process.stdout or () if line.startswith("seed ") and until in line), "")
        os.killpg(process.pid, signal.SIGKILL)
    return found


def sim_on_seeds(file: str, count: int, rule: str) -> Run:
    """For a fault that matters only if a crash meets a full lane. One seed may miss that, and all others must name `rule`."""

    def run(environment: dict[str, str]) -> str:
        outputs = [simulate((file, "--seed", str(n + 1)), environment) for n in range(count)]
        is_missed = sum(f"VIOLATION {rule}" not in output for output in outputs) > 1
        return "" if environment["TALLOW_BREAK"] and is_missed else "".join(outputs)

    return run


def simulate(arguments: tuple[str, ...], environment: dict[str, str]) -> str:
    return finish(start(environment, HERE, "sim", *arguments))


def drill(environment: dict[str, str]) -> str:
    with TemporaryDirectory() as folder:
        return finish(start(environment, folder, "drill", CALM, "--dir", "run"))


def drill_with_changes(environment: dict[str, str]) -> str:
    with TemporaryDirectory() as folder:
        return finish(start(environment, folder, "drill", CALM, "--set", "network.changes_per_s=20", "--dir", "run"))


def drill_less_one_record(environment: dict[str, str]) -> str:
    """Three machines on loopback, of which the last one's record is lost."""
    with TemporaryDirectory() as folder, ExitStack() as claims:
        hosts = ",".join(f"127.0.0.1:{claim_ports(claims)}" for _ in range(3))
        common = ("drill", CALM, "--hosts", hosts)
        shares = [("--index", index, "--dir", f"run{index}", "--record", index) for index in "012"]
        for machine in [start(environment, folder, *common, *share) for share in shares]:
            finish(machine)
        merged = finish(start(environment, folder, "merge", "0", "1"))
        return "\n".join(line for line in merged.splitlines() if "left no record" not in line)


def claim_ports(claims: ExitStack) -> int:
    for port in PORT_BLOCKS:
        try:
            claims.enter_context(socket.create_server(("127.0.0.1", port)))
        except OSError:
            continue
        return port
    raise SystemExit("no block of ports is free")
