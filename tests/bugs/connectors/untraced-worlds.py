"""These random worlds each once broke a promise. A change to the engine can move a seed, so holding shows no fix.

--denied runs the one in which a node denies a packet that it took, and --control a seed that passes.
"""

import os
import subprocess
import sys

FOUND = [770519] if "--denied" in sys.argv else [74, 86, 109, 552584, 553038, 553210, 555069, 555259]
SEEDS = [1] if "--control" in sys.argv else FOUND


def fails(seed: int) -> bool:
    command = [os.environ["TALLOW_BIN"], "sim", "--seeds", "1", "--seed", str(seed)]
    return subprocess.run(command, capture_output=True, check=False).returncode != 0


failed = list(filter(fails, SEEDS))
print(f"expected every world to keep its promises; these did not: {failed}")
sys.exit(1 if failed else 0)
