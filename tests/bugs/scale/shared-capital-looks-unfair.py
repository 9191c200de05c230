"""`short-account.toml` misses its limits when operators size their own holds.

--control runs it as it stands.
"""

import sys

from short_account import SCENARIO, judge

judge(SCENARIO, *([] if "--control" in sys.argv else ["--set", 'limits.sizing="operator"']))
