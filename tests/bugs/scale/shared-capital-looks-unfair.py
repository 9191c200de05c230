"""`short-account.toml` misses its limits when operators size their own holds.

It must meet all but the limit on waits, with a clean audit. --wait demands that limit too. --control runs it as it stands.
"""

import sys

from short_account import SCENARIO
from simulated import report_of

CONTROL = "--control" in sys.argv

report = report_of(SCENARIO, *([] if CONTROL else ["--set", 'limits.sizing="operator"']))
missed = [it for it in report["missed"] if CONTROL or "--wait" in sys.argv or "longest_starved_ms" not in it]
wrong = missed + report["audit"]["violations"]
print(f"expected the scenario's limits and a clean audit; saw {report['funding']}, {wrong}")
sys.exit(1 if wrong else 0)
