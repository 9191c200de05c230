"""`short-account.toml` misses its limits with eight nodes short at once.

--control runs it as it stands.
"""

import sys

from short_account import SCENARIO, judge

judge(SCENARIO if "--control" in sys.argv else SCENARIO.replace('kind = "short"', 'kind = "short"\ncount = 8'))
