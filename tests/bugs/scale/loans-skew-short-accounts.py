"""A short account's split misses Jain's index of 0.95: with one node a little short, and with eight very short. In the simulator.

--control runs the usual shortage at one node.
"""

import sys

from short_account import SCENARIO
from simulated import report_of

A_LITTLE_SHORT = """
seed = 1
event = [{ at_s = 2, kind = "short", pick = "widest", funding = 0.9, for_s = 12 }]
network = { nodes = 16, hubs = 2, methods = 2, countries = 2, peers = [3, 12] }
limits = { hold_s = 1, hold_floor_usd = 100 }
traffic = { seconds = 16, packets_per_s = 400, packets_per_payment = [1, 3] }
"""
EIGHT_SHORT = SCENARIO.replace('kind = "short"', 'kind = "short"\ncount = 8')

for scenario in [SCENARIO] if "--control" in sys.argv else [A_LITTLE_SHORT, EIGHT_SHORT]:
    index = report_of(scenario)["funding"]["jain_index"]
    print(f"expected an index of 0.95; saw {index:.3f}")
    if index < 0.95:
        sys.exit(1)
