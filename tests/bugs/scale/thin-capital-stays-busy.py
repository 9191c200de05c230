"""On thin capital, payments are still refused long after the two busiest nodes have gone for good. In the simulator.

--control kills no node.
"""

import sys

from simulated import report_of

SCENARIO = """
network = { nodes = 60, hubs = 8, methods = 30, countries = 12 }
limits = { sizing = "operator", hold_s = 4, hold_floor_usd = 200 }
traffic = { seconds = 30, packets_per_s = 12000 }
"""
KILL = 'event = [{ at_s = 5, kind = "kill", pick = "busiest", count = 2 }]'

share = report_of(SCENARIO if "--control" in sys.argv else SCENARIO + KILL, "--seed", "1")["fulfilled_share"]
print(f"expected 99.9% of the packets that have a way to be delivered; saw {share:.2%}")
sys.exit(0 if share >= 0.999 else 1)
