#!/usr/bin/env python3
"""Runs the scripts that each show one bug on real processes.

A NAME is a folder (`peers`) or a script (`peers/refund-charged-again`, or just `refund-charged-again`). With none, all run.
TALLOW_BIN names the program. Some scripts need a release too: TALLOW_OLD is 6e2f396, TALLOW_OLD_BIN 4724764, and
TALLOW_PREVIOUS 0873548.
Every script must hold, but for those in a folder's open.toml. Some of these are races, so they may hold too.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from queue import Queue

HERE = Path(__file__).resolve().parent
FIRST_PORT, PORTS_EACH, MOST_JOBS = 8000, 400, 28
PATIENCE_S = 420
# These run last, alone, with all the ports.
LARGE = {"journal/standby-ready-before-its-index", "scale/idle-peers-of-200-starve-core"}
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


def expected_to_fail() -> set[str]:
    bugs: dict[str, list[str]] = {}
    for path in HERE.glob("*/open.toml"):
        bugs |= tomllib.loads(path.read_text())
    readme = (HERE / "../../README.md").read_text()
    if missing := [bug for bug in bugs if f"`{bug}`" not in readme]:
        sys.exit(f"the README's known issues leave out {', '.join(missing)}")
    return {script for scripts in bugs.values() for script in scripts}


def run(case: Case, control: bool, ports: range) -> tuple[str, str]:
    """The verdict, and what the script printed."""
    environment = os.environ | {
        "TALLOW_BIN": os.path.abspath(os.environ.get("TALLOW_BIN", "target/release/tallow")),
        "TALLOW_PORTS": f"{ports[0]}-{ports[-1]}",
        "PYTHONPATH": str(HERE / "support"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    command = [sys.executable, "-uc", LAUNCH, str(HERE / f"{case.script}.py"), *case.options, *["--control"] * control]
    with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryDirectory() as folder:
        environment["TMPDIR"] = folder
        process = subprocess.Popen(command, env=environment, stdout=output, stderr=output, start_new_session=True)
        with suppress(subprocess.TimeoutExpired):
            process.wait(PATIENCE_S)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)  # Whatever the script left running.
        verdict = VERDICTS.get(process.wait(), "NOT RUN")
        output.seek(0)
        return verdict, output.read().strip() or "no output"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that all must hold")
    parser.add_argument("--jobs", type=int, default=min(MOST_JOBS, max(1, len(os.sched_getaffinity(0)) // 3)))
    arguments = parser.parse_args()
    if not 1 <= arguments.jobs <= MOST_JOBS:
        parser.error(f"--jobs is from 1 to {MOST_JOBS}")
    excused = set() if arguments.control else expected_to_fail()
    ports = range(FIRST_PORT, FIRST_PORT + PORTS_EACH * MOST_JOBS)
    free: Queue[range] = Queue()
    for start in range(0, len(ports), PORTS_EACH):
        free.put(ports[start : start + PORTS_EACH])

    def judge(case: Case) -> str:
        own, began = free.get(), time.monotonic()
        verdict, output = run(case, arguments.control, ports if case.script in LARGE else own)
        free.put(own)
        outcome = "open" if {case.script, str(case)} & excused else "passed" if verdict == "holds" else "FAILED"
        said = output if outcome == "FAILED" else output.splitlines()[-1]
        print(f"{outcome:7}{verdict:8}{case} ({time.monotonic() - began:.0f} s): {said}", flush=True)
        return outcome

    chosen = cases(set(arguments.names))
    with ThreadPoolExecutor(arguments.jobs) as pool:
        counts = Counter(pool.map(judge, [case for case in chosen if case.script not in LARGE]))
    counts.update(judge(case) for case in chosen if case.script in LARGE)
    print(f"{counts['passed']} passed, {counts['FAILED']} failed, {counts['open']} expected to fail")
    return int(counts["FAILED"] > 0)


if __name__ == "__main__":
    sys.exit(main())
