#!/usr/bin/env python3
"""Shows that the node's assertions guard each posting: spoils one at a time, and expects a random world to halt.

It finds the postings in the source, so a new one is tried too. Each gets an amount that is off by a billionth, and then
the wrong side. It uses the build of run.py.
"""

import os
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from run import ENGINE, ENGINE_TESTS, build, is_chosen, parser_for
from runs import COPY, ROOT, TALLOW

SEEDS, TRIES = 420, 3
# The legs of a bundle enter the sums directly. A posting of a constant zero only writes a row, and has nothing to spoil.
POSTING = re.compile(r"\.(?:try_)?post\((?![^;]*method, Total::ZERO\),)|self\.enter\((?!from, to, method)")
ASSERTION = re.compile(r"differs from its row|the books do not balance|has under way")
# No world has a hub that lies, or books that an earlier release wrote. These tests of the engine have, and the same assertions.
BEYOND_THE_WORLD = {
    "funding/outbox.rs came_back 1": "no_forged_line_unbalances_the_books",
    "funding/own_doubts.rs hold 1": "capital_that_may_repeat_an_earlier_releases_lost_deposit",
    "funding/own_doubts.rs end_own_doubt 1": "capital_that_may_repeat_an_earlier_releases_lost_deposit",
}
# Nor does a world's operator claim what lost books had earned, reverse a lost credit, or rejoin a retired hub.
# These scripts' do.
IN_SCRIPTS = {
    "payments/remit/returned.rs count_lost_return 1": "restores/half-lost-return-never-ends.py",
    "node/screening.rs drop_credited_return 1": "restores/doubted-return-is-decided-once.py",
    "payments/remit/returned.rs undo_charge 1": "remittances/uncovered-charged-payment-loses-only-the-way-back.py",
    "payments/remit/returned.rs undo_charge 2": "remittances/charged-overdue-piece-is-held-for-review.py",
    "node/lost_receipts.rs withdraw_review 1": "restores/mistyped-lost-credit-leaves-its-review.py",
    "node/operator.rs claim 1": "journal/restore-strands-what-peers-paid.py",
    "funding/hub_client/reading.rs on_line 2": "hubs/returned-hub-shows-payout-made-after-all.py",
    "funding/payout_doubts.rs give_back_failed 1": "hubs/old-node-keeps-failed-withdrawal.py",
}


def postings() -> dict[str, str]:
    """Where each is in the patched copy, by its file and its function."""
    found = {}
    for file in sorted((COPY / ENGINE).rglob("*.rs")):
        text, counts = "" if "tests" in file.relative_to(COPY).parts else file.read_text(), defaultdict[str, int](int)
        for match in POSTING.finditer(text.partition("#[cfg(test)]\nmod tests {")[0]):
            before = text[: match.start()]
            function = re.findall(r"fn (\w+)", before)[-1]
            counts[function] += 1
            if function != "post":
                name = f"{file.relative_to(COPY / ENGINE)} {function} {counts[function]}"
                found[name] = f"{file.relative_to(COPY)}:{before.count(chr(10)) + 1}"
    return found


def spoilt(chosen: str, *command: str) -> str:
    environment = {**os.environ, "TALLOW_BREAK_POSTING": chosen}
    done = subprocess.run(command, cwd=COPY, env=environment, capture_output=True, text=True, check=False)
    return done.stdout + done.stderr


def logs_of_script(chosen: str, script: str) -> tuple[str, str]:
    """What its processes logged, and what it said itself."""
    with tempfile.TemporaryDirectory() as folder:
        # A script gives its processes an environment of their own.
        program, bugs = Path(folder, "tallow"), ROOT / "tests/bugs"
        program.write_text(f'#!/bin/sh\nTALLOW_BREAK_POSTING="{chosen}" exec "{TALLOW}" "$@"\n')
        program.chmod(0o700)
        own = {"TALLOW_BIN": str(program), "TMPDIR": folder, "KEEP_FOLDERS": "1", "PYTHONPATH": str(bugs / "support")}
        command = [sys.executable, "-B", str(bugs / script)]
        said = subprocess.run(command, env=os.environ | own, capture_output=True, text=True, check=False).stdout
        return "".join(log.read_text() for log in Path(folder).rglob("*log") if log.is_file()), said.strip()


def seeds_by_place() -> dict[str, list[str]]:
    """The worlds that reach each posting. This is also the control."""
    listed, seeds = spoilt("list", TALLOW, "sim", "--seeds", str(SEEDS)), defaultdict(list)
    if false_alarm := ASSERTION.search(listed + spoilt("", *ENGINE_TESTS, "--", *BEYOND_THE_WORLD.values())):
        sys.exit(f"with nothing broken, a world says: {false_alarm[0]}")
    for place, seed in re.findall(r"^posting (\S+) seed (\d+)", listed, re.MULTILINE):
        seeds[place].append(seed)
    return seeds


def main() -> int:
    arguments = parser_for(__doc__).parse_args()
    build()
    seeds = seeds_by_place() if is_chosen(arguments, is_real=False) else {}
    places = {name: place for name, place in postings().items() if is_chosen(arguments, is_real=name in IN_SCRIPTS)}

    def verdict(trial: tuple[str, str]) -> str:
        name, fault = trial
        if script := IN_SCRIPTS.get(name):
            logs, said = logs_of_script(f"{fault} {places[name]}", script)
            if found := ASSERTION.search(logs):
                return f"caught the {fault} of {name}: {script}, {found[0]}"
            return f"MISSED the {fault} of {name}: {script} said {said!r}"
        runs = [(TALLOW, "sim", "--seed", seed) for seed in sorted(seeds[places[name]], key=int)[:TRIES]]
        for command in [(*ENGINE_TESTS, BEYOND_THE_WORLD[name])] if name in BEYOND_THE_WORLD else runs:
            if found := ASSERTION.search(spoilt(f"{fault} {places[name]}", *command)):
                return f"caught the {fault} of {name}: {command[-1]}, {found[0]}"
        return f"MISSED the {fault} of {name}{'' if runs else ', which no world reaches'}"

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        verdicts = list(pool.map(verdict, [(name, fault) for name in places for fault in ("amount", "side")]))
    print(*dict.fromkeys(verdicts), sep="\n")
    return any(line.startswith("MISSED") for line in verdicts)


if __name__ == "__main__":
    sys.exit(main())
