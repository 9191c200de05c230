#!/usr/bin/env python3
"""Surges a network, and prints what arrived, how late, and what honest nodes lost. It asserts nothing.

    run.py PROGRAM CASE RATE [--seed N] [--wan] [--drill] [KEY=VALUE...]

RATE is payments a second in the surge. KEY=VALUE goes to the program's environment.
It uses the simulator, unless --drill asks for real processes on the cores that it may use. A drill has no slow frames,
so `relay` overloads only the simulator. The times are milliseconds from a client's last try.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

PARTS_PER_PAYMENT = 6.2
CALM_S, SURGE_S, AFTER_S = 5, 8, 3
# What the surge's first seconds bring is not yet its steady state.
SETTLES_S = 2


class Case(NamedTuple):
    network: str
    traffic: str
    calm_rate: int
    hardware: tuple[str, ...]
    # What happens in place of a surge, at a steady rate.
    fault: str = ""


MESH = "nodes = 60, hubs = 3, methods = 10, countries = 12, peers = [10, 120], maker_share = 0.08"
CASES = {
    # Few nodes, all short of the same core.
    "mesh": Case(MESH, "sender_zipf = 1", 600, ("--cores", "1")),
    # The same among many nodes, most of which send a few payments a second.
    "crowd": Case(
        "nodes = 300, hubs = 4, methods = 10, countries = 12, peers = [4, 120]",
        "sender_zipf = 1",
        800,
        ("--cores", "4"),
    ),
    # Many light senders, with cores to spare, all through one slow maker.
    "relay": Case(
        "nodes = 300, hubs = 1, methods = 4, countries = 4, peers = [1, 299], maker_share = 0.003, follower_share = 0",
        "sender_zipf = 0, corridor_zipf = 0, swap_share = 1",
        200,
        ("--cores", "64", "--frame-us", "400"),
    ),
    # Every mirror's syncs take half a second.
    "disks": Case(MESH, "sender_zipf = 1", 0, ("--cores", "2"), 'kind = "mirror-disk-slow", count = 3, ms = 500'),
    # Each machine's processes are killed in turn.
    "restart": Case(MESH + ", machines = 5", "sender_zipf = 1", 0, ("--cores", "1"), 'kind = "rolling-restart"'),
}


def scenario(case: Case, rate: float, seed: int, is_wide: bool) -> str:
    distance = ", wan_ms = [40, 160]" if is_wide else ""
    seconds, packets = CALM_S + SURGE_S + AFTER_S, (case.calm_rate or rate) * PARTS_PER_PAYMENT
    event = case.fault or f'kind = "surge", times = {rate / case.calm_rate}'
    return f"""seed = {seed}
network = {{ {case.network}{distance} }}
limits = {{ hold_floor_usd = 1000000 }}
traffic = {{ seconds = {seconds}, packets_per_s = {packets}, retry_s = 2, {case.traffic} }}
event = [{{ at_s = {CALM_S}, for_s = {SURGE_S}, {event} }}]
"""


def good_percent(shares: list[dict[str, int]]) -> str:
    ordered = sum(it["ordered"] for it in shares)
    return f"{100 - 100 * sum(it['bad'] for it in shares) / max(ordered, 1):.1f}%"


def summary(report: dict[str, Any]) -> str:
    seconds = {it["s"]: it for it in report["timeline"]}
    end = CALM_S + SURGE_S
    arrived = [seconds[s]["arrived"] for s in range(CALM_S + SETTLES_S, end)]
    during = [it["payments"] for s, it in seconds.items() if CALM_S <= s < end]
    after = [it["payments"] for s, it in seconds.items() if s > end]
    accepted, refused = report["accepted_latency_ms"], report["refused_latency_ms"]
    figures = {
        "arrived/s": sum(arrived) // len(arrived),
        "good": good_percent(during),
        "after": good_percent(after),
        "p50": round(accepted["p50"] or 0),
        "p99": round(accepted["p99"] or 0),
        "refusals_p99": round(refused["p99"] or 0),
        "drift_usd": round(report["audit"]["drift_usd"] or 0),
        "violations": len(report["audit"]["violations"]),
    }
    return " ".join(f"{name}={value}" for name, value in figures.items())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("case", choices=CASES)
    parser.add_argument("rate", type=float)
    parser.add_argument("environment", nargs="*")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--wan", action="store_true", help="put 40 to 160 ms between countries")
    parser.add_argument("--drill", action="store_true")
    parser.add_argument("--report", type=Path, help="keep the whole report here")
    given = parser.parse_intermixed_args()
    case = CASES[given.case]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        file, report = folder / "surge.toml", given.report or folder / "report.json"
        file.write_text(scenario(case, given.rate, given.seed, given.wan))
        report.unlink(missing_ok=True)
        how = ["drill", str(file), "--dir", str(folder / "mesh")] if given.drill else ["sim", str(file), *case.hardware]
        environment = os.environ | dict(it.split("=", 1) for it in given.environment)
        run = subprocess.run(
            [given.program, *how, "--report", report], env=environment, capture_output=True, text=True, check=False
        )
        if not report.exists():
            sys.exit(run.stdout + run.stderr)
        print(summary(json.loads(report.read_text())))
    return 0


if __name__ == "__main__":
    sys.exit(main())
