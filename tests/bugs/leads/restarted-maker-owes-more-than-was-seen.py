"""On the simulator's seed 4220, a node that has crashed twice owes 0.003 more than the Fulfills that its witness saw.

--control takes the next seed.
"""

import os
import subprocess
import sys

seed = "4221" if "--control" in sys.argv else "4220"
ran = subprocess.run([os.environ["TALLOW_BIN"], "sim", "--seed", seed], capture_output=True, text=True, check=False)
found = [line for line in (ran.stdout + ran.stderr).splitlines() if "rule 4" in line]
print(f"expected no violation of rule 4; saw {found[:1]}")
sys.exit(1 if found else 0)
