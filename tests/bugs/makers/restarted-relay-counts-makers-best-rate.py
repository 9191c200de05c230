"""A maker that crashes together with its next relay pays it more for a swap in flight than it had priced. In the simulator.

--control runs the next seed, in which they do not.
"""

import os
import subprocess
import sys

seed = "40296" if "--control" in sys.argv else "40295"
ended = subprocess.run(
    [os.environ["TALLOW_BIN"], "sim", "--short", "--seed", seed], capture_output=True, text=True, check=False
)
violations = [line for line in (ended.stdout + ended.stderr).splitlines() if line.startswith("VIOLATION")]
print(f"expected a clean audit; saw {violations}")
sys.exit(1 if violations else 2 if ended.returncode else 0)
