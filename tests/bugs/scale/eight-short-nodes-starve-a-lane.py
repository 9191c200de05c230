"""`short-account.toml` misses its limits with eight nodes short at once, and with `--operator` sizing.

--control runs it as it stands.
"""

import sys

from simulated import SCENARIOS, report_of

scenario, options = (SCENARIOS / "short-account.toml").read_text(), []
if "--control" not in sys.argv:
    if "--operator" in sys.argv:
        options = ["--set", 'limits.sizing="operator"']
    else:
        scenario = scenario.replace('kind = "short"', 'kind = "short"\ncount = 8')
funding = report_of(scenario, *options)["funding"]
index, wait = funding["jain_index"], funding["longest_starved_ms"]
print(f"expected a Jain's index of 0.95 and no wait over 3000 ms; saw {index:.2f} and {wait:.0f} ms")
sys.exit(0 if index >= 0.95 and wait <= 3000 else 1)
