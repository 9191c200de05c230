"""A limit: with eight nodes short at once, a lane whose account has no income waits for money, but only while the account is short.

The split is fair, every payment is answered, and the audit is clean. In the simulator.
--wait demands that a lane waits over 3 s only if its fair share cannot buy the packet.
--control leaves one node short, and must meet all the scenario's limits.
"""

import sys

from short_account import SCENARIO
from simulated import report_of

SHORT_MS = 35_000

count = 1 if "--control" in sys.argv else 8
report = report_of(SCENARIO.replace('kind = "short"', f'kind = "short"\ncount = {count}'))
wait, violations = report["funding"]["longest_starved_ms"], report["audit"]["violations"]
missed = [it for it in report["missed"] if count == 1 or not it.startswith("funding.longest_starved_ms")]
if "--wait" in sys.argv and (unfair := report["funding"]["longest_unfair_ms"]) > 3000:
    missed.append(f"an unfair wait of {unfair:.0f} ms")
print(f"expected no wait past the shortage, and all else as with one node; saw {wait:.0f} ms, {missed + violations}")
sys.exit(0 if wait < SHORT_MS and not missed + violations else 1)
