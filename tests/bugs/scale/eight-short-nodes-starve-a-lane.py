"""A limit: with eight nodes short at once, a lane whose account has no income waits for money, but only while the account is short.

Every payment is answered, and the audit is clean. --index demands a fair split too. In the simulator.
--control leaves one node short, and must meet all the scenario's limits.
"""

import sys

from short_account import SCENARIO
from simulated import report_of

SHORT_MS = 35_000

count = 1 if "--control" in sys.argv else 8
report = report_of(SCENARIO.replace('kind = "short"', f'kind = "short"\ncount = {count}'))
wait, violations = report["funding"]["longest_starved_ms"], report["audit"]["violations"]
waived = "funding.longest_starved_ms" if "--index" in sys.argv else "funding."
missed = [it for it in report["missed"] if count == 1 or not it.startswith(waived)]
print(f"expected no wait past the shortage, and all else as with one node; saw {wait:.0f} ms, {missed + violations}")
sys.exit(0 if wait < SHORT_MS and not missed + violations else 1)
