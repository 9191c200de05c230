"""Accounts with few lanes and next to no income miss Jain's index of 0.95, with eight nodes of 60 short. In the simulator.

--core has a network in which one lane outweighs 39 that lend. --control runs the usual shortage at one node.
"""

import sys

from crowded import SHORTAGE
from short_account import SCENARIO
from simulated import report_of

SMALLER = [
    "network.nodes=60",
    "network.hubs=4",
    "network.methods=12",
    "network.countries=6",
    "traffic.packets_per_s=2000",
    "traffic.seconds=41",
]

if "--control" in sys.argv:
    report = report_of(SCENARIO)
elif "--core" in sys.argv:
    report = report_of((SHORTAGE % 0.33).replace('sizing = "operator", ', ""), "--seed", "802")
else:
    eight_short = SCENARIO.replace('kind = "short"', 'kind = "short"\ncount = 8')
    report = report_of(eight_short, *(f"--set={it}" for it in SMALLER))
index = report["funding"]["jain_index"]
print(f"expected an index of 0.95; saw {index:.3f}")
sys.exit(0 if index >= 0.95 else 1)
