#!/usr/bin/env python3
"""Shows that the node's assertions guard each posting: spoils one at a time, and expects a random world to halt.

It finds the postings in the source, so a new one is tried too. Each gets an amount that is off by a billionth, and then
the wrong side. It uses the build of run.py.
"""

import os
import re
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from run import ENGINE, build
from runs import COPY, TALLOW

SEEDS, TRIES = 420, 3
# The legs of a bundle enter the sums directly.
POSTING = re.compile(r"\.(?:try_)?post\(|self\.enter\((?!from, to, method)")
ASSERTION = re.compile(r"differs from its row|the books do not balance|has under way")
BEYOND_THE_WORLD = {
    # It takes a hub that lies, which `funding/tests/lying_hub.rs` has.
    "funding/outbox.rs came_back 1",
    # These take books that an earlier release wrote.
    "funding/own_doubts.rs hold 1",
    "funding/own_doubts.rs end_own_doubt 1",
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


def simulate(chosen: str, *arguments: str) -> str:
    environment = {**os.environ, "TALLOW_BREAK_POSTING": chosen}
    done = subprocess.run([TALLOW, "sim", *arguments], env=environment, capture_output=True, text=True, check=False)
    return done.stdout + done.stderr


def main() -> int:
    build()
    listed, seeds = simulate("list", "--seeds", str(SEEDS)), defaultdict(list)
    if false_alarm := ASSERTION.search(listed):
        sys.exit(f"with nothing broken, a world says: {false_alarm[0]}")
    for place, seed in re.findall(r"^posting (\S+) seed (\d+)", listed, re.MULTILINE):
        seeds[place].append(seed)
    places = postings()

    def verdict(trial: tuple[str, str]) -> str:
        name, fault = trial
        for seed in sorted(seeds[places[name]], key=int)[:TRIES]:
            if found := ASSERTION.search(simulate(f"{fault} {places[name]}", "--seed", seed)):
                return f"caught the {fault} of {name}: seed {seed}, {found[0]}"
        if seeds[places[name]]:
            return f"MISSED the {fault} of {name}"
        return f"{'left out' if name in BEYOND_THE_WORLD else 'MISSED'}: no world reaches {name}"

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        verdicts = list(pool.map(verdict, [(name, fault) for name in places for fault in ("amount", "side")]))
    print(*dict.fromkeys(verdicts), sep="\n")
    return any(line.startswith("MISSED") for line in verdicts)


if __name__ == "__main__":
    sys.exit(main())
