"""`short-account.toml` misses its limits when operators size their own holds.

It must meet all but the limit on waits, with a clean audit. --wait demands that limit too, of each lane whose fair share
buys the packet. --control runs it as it stands.
"""

import sys

from short_account import SCENARIO
from simulated import report_of

CONTROL = "--control" in sys.argv

report = report_of(SCENARIO, *([] if CONTROL else ["--set", 'limits.sizing="operator"']))
missed = [it for it in report["missed"] if CONTROL or "longest_starved_ms" not in it]
if "--wait" in sys.argv and report["funding"]["longest_unfair_ms"] > 3000:
    missed.append("funding.longest_unfair_ms")
wrong = missed + report["audit"]["violations"]
print(f"expected the scenario's limits and a clean audit; saw {report['funding']}, {wrong}")
sys.exit(1 if wrong else 0)
