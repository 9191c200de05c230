#!/usr/bin/env python3
"""Shows that the audit can fail: breaks one rule at a time, and expects a simulation or a drill to notice.

The faults are patched into a copy of the tree under target/broken-rules, so no build of the product has them.
All of them go into one build, and the variable TALLOW_BREAK chooses one.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from faults import FAULTS, PATCHES, PRELUDES
from runs import COPY, ROOT, Run, drill, drill_less_one_record, drill_with_changes, sweep

# The engine's files are named from its src folder, and all others from the root.
ENGINE = "crates/engine/src/"
EDITS = [(file if file.startswith("crates/") else ENGINE + file, old, new) for file, old, new in PATCHES]
ENGINE_TESTS = ["cargo", "test", "--quiet", "-p", "tallow-engine", "--lib", "--target-dir", "target"]
PATCHED = {name for name, _, _ in EDITS} | set(PRELUDES)
DRILLS = drill, drill_less_one_record, drill_with_changes


def parser_for(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--clock", choices=["real", "simulated"], help="only the trials that run on this clock")
    return parser


def is_chosen(arguments: argparse.Namespace, is_real: bool) -> bool:
    return arguments.clock in (None, "real" if is_real else "simulated")


def patched(name: str, text: str) -> str:
    for file, old, new in EDITS:
        if file == name:
            if text.count(old) != 1:
                sys.exit(f"{name} has changed: update the patch of {old!r} in faults.py")
            text = text.replace(old, new.replace("$0", old))
    return text + PRELUDES.get(name, "")


def check() -> None:
    for name in sorted(PATCHED):
        patched(name, (ROOT / name).read_text())


def build() -> None:
    listed = subprocess.run(["git", "ls-files"], cwd=ROOT, check=True, capture_output=True, text=True)
    names = set(listed.stdout.splitlines())
    for copy in COPY.glob("crates/**/*.rs"):
        if str(copy.relative_to(COPY)) not in names:
            copy.unlink()
    for name in names:
        content, copy = (ROOT / name).read_bytes(), COPY / name
        if name in PATCHED:
            content = patched(name, content.decode()).encode()
        # An unchanged file keeps its time, so that cargo does not build it again.
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
    command = ["cargo", "build", "--quiet", "--release", "-p", "tallow", "--target-dir", "target"]
    subprocess.run(command, cwd=COPY, check=True)
    subprocess.run([*ENGINE_TESTS, "--no-run"], cwd=COPY, check=True)


def findings(fault: str, run: Run) -> list[str]:
    environment = {**os.environ, "TALLOW_BREAK": fault}
    # Only the control needs every seed.
    output = sweep(environment, FAULTS[fault].verdict) if fault and run is sweep else run(environment)
    return [line for line in output.splitlines() if line.startswith(("seed ", "VIOLATION", "MISSED"))]


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("names", nargs="*", metavar="FAULT", help="run only these")
    parser.add_argument("--check", action="store_true", help="only make sure that every patch still applies")
    parser.add_argument("--build", action="store_true", help="only build")
    arguments = parser.parse_args()
    check()
    if arguments.check:
        return 0
    names = arguments.names or list(FAULTS)
    if unknown := [name for name in names if name not in FAULTS]:
        sys.exit(f"there is no fault {unknown[0]!r}: choose from {', '.join(FAULTS)}")
    build()
    if arguments.build:
        return 0
    names = [name for name in names if is_chosen(arguments, is_real=FAULTS[name].run in DRILLS)]
    controls = {FAULTS[name].run: name for name in names}
    trials = [("", run) for run in controls] + [(name, FAULTS[name].run) for name in names]
    # Drills run on the real clock, so they go first, one at a time.
    said = {trial: findings(*trial) for trial in trials if trial[1] in DRILLS}
    simulations = [trial for trial in trials if trial not in said]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        said |= zip(simulations, pool.map(lambda trial: findings(*trial), simulations), strict=True)
    for run, name in controls.items():
        if false_alarms := said["", run]:
            sys.exit(f"with nothing broken, the run for {name} says: {false_alarms[0]}")
    missed = 0
    for name in names:
        found = [line for line in said[name, FAULTS[name].run] if FAULTS[name].verdict in line]
        print(f"caught {name} ({len(found)}): {found[0]}" if found else f"MISSED {name}", flush=True)
        missed += not found
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
