"""On some seeds, a mesh whose load jumps to 86% of what its core carries refuses a few payments.

This is the lighter run of a test in the simulator's `overload.rs`, on twenty seeds. --control has no jump.
"""

import sys

from simulated import report_of

MESH = """
traffic = { seconds = 12, packets_per_s = 16000, packets_per_payment = [1, 100], retry_s = 1 }
network = { nodes = 20, hubs = 1, methods = 4, countries = 4, peers = [2, 12], maker_share = 0.2 }
"""
JUMP = "" if "--control" in sys.argv else 'event = [{ at_s = 2, kind = "surge", times = 2.8, for_s = 6 }]'

for seed in range(41, 61):
    if bad := report_of(JUMP + MESH, "--seed", str(seed), "--cores", "1")["bad"]["count"]:
        print(f"expected no payment to be refused or late; saw {bad} on seed {seed}")
        sys.exit(1)
print("no payment was refused or late")
