"""On some seeds, a mesh still refuses payments a second or two after an overload has ended.

These are the scenarios and limits of two tests in the simulator's `overload.rs`, on twelve seeds. --control has no surge.
Two runs may be up to two seconds late, but none with --strict.
"""

import sys

from simulated import report_of

STAR = """
traffic = { seconds = 16, packets_per_s = 3000, sender_zipf = 0, corridor_zipf = 0 }
network = { nodes = 9, hubs = 1, methods = 3, countries = 3, peers = [1, 8], maker_share = 0.1 }
"""
MESH = """
traffic = { seconds = 11, packets_per_s = 5000 }
network = { nodes = 50, hubs = 2, methods = 6, countries = 4, peers = [6, 30] }
"""
CASES = [
    ("a slow relay", STAR, "at_s = 1, times = 5, for_s = 10", ("--frame-us", "400"), 13),
    ("one core", MESH, "at_s = 2, times = 3, for_s = 6", ("--cores", "1"), 9),
]

MOST_LATE = 0 if "--strict" in sys.argv or "--control" in sys.argv else 2

late, lasts = [], False
for name, network, surge, options, well_from in CASES:
    scenario = network if "--control" in sys.argv else f'event = [{{ kind = "surge", {surge} }}]{network}'
    for seed in range(1, 13):
        afterwards = report_of(scenario, "--seed", str(seed), *options)["timeline"][well_from:]
        if any(second["fulfilled"] < second["offered"] for second in afterwards):
            late.append(f"{name}, seed {seed}")
        lasts |= any(second["fulfilled"] < second["offered"] for second in afterwards[2:])
print(f"expected all 24 runs to recover in time; saw {len(late)} that did not: {'; '.join(late)}")
sys.exit(1 if lasts or len(late) > MOST_LATE else 0)
