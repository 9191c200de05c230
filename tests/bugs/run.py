#!/usr/bin/env python3
"""Runs the scripts that each show one bug on real processes.

A NAME is a folder (`peers`) or a script (`peers/refund-charged-again`, or just `refund-charged-again`). With none, all run.
TALLOW_BIN names the program. Some scripts need a release too, which they find as support/programs.py says.
Every script must hold, but for those in a folder's open.toml. Some of these are races, so they may hold too.
Each of them must still set up, and hold with `--control`.
"""

import argparse
import os
import re
import select
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from queue import Queue

HERE = Path(__file__).resolve().parent
# Each case has a loopback of its own, so all can use the same ports, and so can two runs at once.
OWN_NETWORK = ["unshare", "--net", *["--map-root-user"] * (os.geteuid() != 0)]
OWN_NETWORK += ["sh", "-c", 'ip link set lo up || exit 2; exec "$@"', "sh"]
PORTS = "8000-31999"
# Most cases compute for a tenth of their time. More would fill the cores, and a node on full cores says `busy`.
JOBS_PER_CORE = 4
# A case of load has so many cores to itself, and the next is left idle.
LOAD_CORES = 4
# The seconds and the CPU seconds of the slow cases. `--record` writes it again.
TIMES = HERE / "times.tsv"
SLOW_S, HEAVY_CPU_S = 30, 8
PATIENCE_S = 420
LONG_S = {
    # It waits for 1,030 points of a backup, which take about six minutes.
    "stores/versioned-bucket-restores-old-point --unaided": 720,
    # On a slow core these run up to six drills.
    **{
        f"load/rolling-restart-collapses-a-busy-mesh{form}": 720
        for form in ("", " --control", " --decay", " --decay --control")
    },
}
# A simulation only computes, so a busy machine stretches it.
SIMULATION_PATIENCE_S = 1800
# These run last, alone. A timed one compares two runs, so both need the same quiet cores.
ALONE = {
    "payments/closings-crawl-after-outage": "timed",
    "journal/standby-ready-before-its-index": "large",
    "scale/idle-peers-of-200-starve-core": "large",
    # Each must place its flood before a packet expires.
    "peers/mass-expiry-makes-fulfill-late": "large",
    "peers/mass-expiry-makes-fulfill-late-own-node": "large",
    "peers/mass-timeout-makes-fulfill-late": "large",
    "peers/crashes-halve-a-lanes-room": "timed",
    "peers/false-marks-and-notices": "timed",
    "requests/refund-after-many-payments-by-hand-freezes-node": "timed",
    "stress/many-lanes-slow-start": "timed",
}
# Each keeps a core busy for minutes, and times nothing real.
SIMULATED = {
    "scale/eight-short-nodes-starve-a-lane",
    "scale/lender-loses-its-share",
    "scale/loans-skew-short-accounts",
    "scale/nearly-full-machine-refuses-payments",
    "scale/shared-capital-looks-unfair",
    "scale/short-of-cores-recovers-late",
    "scale/slow-disks-make-payments-wait",
    "scale/thin-capital-stays-busy",
}
SIDE_BY_SIDE = ["usual", "simulated"]
FORM = re.compile(r'"(--(?!control")[a-z-]+)" in sys\.argv')
VERDICTS = {0: "holds", 1: "BUG"}
# Python also exits with 1 on an uncaught error, which shows no bug.
LAUNCH = """
import os, runpy, sys, traceback
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
"""


@dataclass(frozen=True)
class Case:
    """A script, in its plain form or with one of the options that it looks for."""

    script: str
    options: tuple[str, ...]

    def __str__(self) -> str:
        return " ".join([self.script, *self.options])

    @property
    def size(self) -> str:
        if self.script in SIMULATED:
            return "simulated"
        return ALONE.get(self.script, "load" if self.script.startswith("load/") else "usual")

    @property
    def is_alone(self) -> bool:
        return self.size not in SIDE_BY_SIDE


def cases(names: set[str]) -> list[Case]:
    found, unknown = [], set(names)
    for path in sorted(HERE.glob("*/*-*.py")):
        script = f"{path.parent.name}/{path.stem}"
        called = {path.parent.name, path.stem, script}
        unknown -= called
        if not names or called & names:
            forms = sorted(set(FORM.findall(path.read_text())))
            found += [Case(script, ()), *(Case(script, (form,)) for form in forms)]
    if unknown:
        sys.exit(f"no script for {' '.join(sorted(unknown))}")
    return found


def recorded_times() -> dict[str, tuple[float, float]]:
    rows = [line.split("\t") for line in TIMES.read_text().splitlines()]
    return {case: (float(wall), float(cpu)) for case, wall, cpu in rows}


def patience(case: Case) -> float:
    """After how many seconds a case counts as hung. Each script has its own limits for what it judges."""
    return SIMULATION_PATIENCE_S if case.size == "simulated" else LONG_S.get(str(case), PATIENCE_S)


def expected_to_fail() -> set[str]:
    bugs: dict[str, list[str]] = {}
    for path in HERE.glob("*/open.toml"):
        bugs |= tomllib.loads(path.read_text())
    readme = (HERE / "../../README.md").read_text()
    if missing := [bug for bug in bugs if f"`{bug}`" not in readme]:
        sys.exit(f"the README's known issues leave out {', '.join(missing)}")
    return {script for scripts in bugs.values() for script in scripts}


def core_groups(cores: list[int]) -> list[list[int]]:
    firsts = range(0, max(1, len(cores) - LOAD_CORES + 1), LOAD_CORES + 1)
    return [cores[first : first + LOAD_CORES] for first in firsts]


def run(case: Case, control: bool, cores: list[int]) -> tuple[str, str, float]:
    """The verdict, what the script printed, and the CPU seconds that it took with its children."""
    environment = os.environ | {
        "TALLOW_BIN": os.path.abspath(os.environ.get("TALLOW_BIN", "target/release/tallow")),
        "TALLOW_PORTS": PORTS,
        "PYTHONPATH": str(HERE / "support"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    script = [str(HERE / f"{case.script}.py"), *case.options, *["--control"] * control]
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *OWN_NETWORK, sys.executable, "-uc", LAUNCH, *script]
    with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryDirectory() as folder:
        environment["TMPDIR"] = folder
        os.chmod(folder, 0o755)  # Some scripts run a process as another user.
        process = subprocess.Popen(command, env=environment, stdout=output, stderr=output, start_new_session=True)
        with open(os.pidfd_open(process.pid)) as ended:
            poller = select.poll()
            poller.register(ended)
            poller.poll(1000 * patience(case))
        os.killpg(process.pid, signal.SIGKILL)  # Whatever the script left running.
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        output.seek(0)
        verdict = VERDICTS.get(process.returncode, "NOT RUN")
        return verdict, output.read().strip() or "no output", usage.ru_utime + usage.ru_stime


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that all must hold")
    cores = sorted(os.sched_getaffinity(0))
    parser.add_argument("--jobs", type=int, default=JOBS_PER_CORE * len(cores), help="the most cases at a time")
    parser.add_argument("--size", choices=[*SIDE_BY_SIDE, "large", "timed", "load"], help="only one kind")
    parser.add_argument("--quick", action="store_true", help="leave out the slow cases, which times.tsv lists")
    parser.add_argument("--record", action="store_true", help="update the times by which cases are scheduled")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error("--jobs is at least 1")
    # `unshare` exits with 1 if it is refused, which would read as a bug of every case.
    if subprocess.run([*OWN_NETWORK, "true"], check=False).returncode:
        sys.exit("each case needs a network namespace: run this as root, or allow user namespaces")
    excused = set() if arguments.control else expected_to_fail()
    times = recorded_times()

    def is_open(case: Case) -> bool:
        return bool({case.script, str(case)} & excused)

    def judge(case: Case, cores: list[int] = cores) -> str:
        began = time.monotonic()
        verdict, output, cpu = run(case, arguments.control, cores)
        times[str(case)] = (time.monotonic() - began, cpu)
        is_excused = is_open(case) and "--control" not in case.options and verdict != "NOT RUN"
        outcome = "open" if is_excused else "passed" if verdict == "holds" else "FAILED"
        said = output if outcome == "FAILED" else output.splitlines()[-1]
        print(f"{outcome:7}{verdict:8}{case} ({time.monotonic() - began:.0f} s, {cpu:.0f} of CPU): {said}", flush=True)
        return outcome

    groups: Queue[list[int]] = Queue()
    for group in core_groups(cores):
        groups.put(group)

    def judge_on_own_cores(case: Case) -> str:
        group = groups.get()
        outcome = judge(case, group)
        groups.put(group)
        return outcome

    chosen = cases(set(arguments.names))
    chosen += dict.fromkeys(Case(case.script, (*case.options, "--control")) for case in chosen if is_open(case))
    chosen.sort(key=lambda case: times.get(str(case), (0, 0)), reverse=True)
    chosen = [case for case in chosen if arguments.size in (None, case.size)]
    chosen = [case for case in chosen if not (arguments.quick and str(case) in times)]
    usual = [case for case in chosen if not case.is_alone]
    heavy = [case for case in usual if times.get(str(case), (0, 0))[1] >= HEAVY_CPU_S]
    # Most cases only wait. Each of those that compute has a core, and a third of the cores is left to the rest.
    workers = max(1, len(cores) * 2 // 3)
    others = max(1, arguments.jobs - min(workers, len(heavy), arguments.jobs // 2))
    with ThreadPoolExecutor(workers) as computing, ThreadPoolExecutor(others) as waiting:
        outcomes = [computing.map(judge, heavy), waiting.map(judge, [case for case in usual if case not in heavy])]
    counts = Counter(chain(*outcomes))
    counts.update(judge(case) for case in chosen if case.is_alone and case.size != "load")
    with ThreadPoolExecutor(groups.qsize()) as loading:
        counts.update(loading.map(judge_on_own_cores, [case for case in chosen if case.size == "load"]))
    if arguments.record:
        known = set(map(str, cases(set())))
        kept = [(case, *times[case]) for case in sorted(times) if case.removesuffix(" --control") in known]
        slow = [(case, wall, cpu) for case, wall, cpu in kept if wall >= SLOW_S or cpu >= HEAVY_CPU_S]
        TIMES.write_text("".join(f"{case}\t{wall:.0f}\t{cpu:.0f}\n" for case, wall, cpu in slow))
    print(f"{counts['passed']} passed, {counts['FAILED']} failed, {counts['open']} expected to fail")
    return int(counts["FAILED"] > 0)


if __name__ == "__main__":
    sys.exit(main())
