"""When every disk of a busy mesh slows to 200 ms, payments wait for their lanes where a refusal is promised.

A payment then takes about a second. --control leaves the disks alone.
"""

import sys

from simulated import SCENARIOS, report_of

KINDS = [] if "--control" in sys.argv else ["disk-slow", "mirror-disk-slow"]
events = ", ".join(f'{{ kind = "{kind}", count = 100, ms = 200, at_s = 5 }}' for kind in KINDS)
options = ["--seed", "101", "--set", "traffic.seconds=12", "--set", f"event=[{events}]"]
wait_ms = report_of((SCENARIOS / "limping-maker.toml").read_text(), *options)["latency_ms"]["p999"]
print(f"expected 99.9% of payments to arrive or be refused within 5 s; saw {wait_ms / 1000:.1f} s")
sys.exit(1 if wait_ms > 5000 else 0)
