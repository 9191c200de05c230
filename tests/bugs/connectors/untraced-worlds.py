"""These random worlds each once broke a promise. A change to the engine can move a seed, so holding shows no fix.

--open runs those that still fail, and --control a seed that passes.
"""

import os
import subprocess
import sys

OPEN = [2009849, 3008755, 3009140, 3011241, 3012576, 3012917, 3015509, 3015896]
OPEN += [4000415, 4000818, 5000225, 5000345, 5000929, 5001739, 5002045, 5007433, 5008453, 5010279, 5019066]
TRACED = [1000300, 1002362, 1002707, 1002710, 1003292, 2000897, 2003980, 2004456, 2006233, 2007210, 2007437, 2009755]
TRACED += [9732178, 9732374, 9732520, 9733307, 9734736]
MOVED = [770519, 2001981, 2012376]
FOUND = (
    OPEN if "--open" in sys.argv else [74, 86, 109, 552584, 553038, 553210, 555069, 555259, 1001919, *TRACED, *MOVED]
)
SEEDS = [1] if "--control" in sys.argv else FOUND


def fails(seed: int) -> bool:
    command = [os.environ["TALLOW_BIN"], "sim", "--seeds", "1", "--seed", str(seed)]
    return subprocess.run(command, capture_output=True, check=False).returncode != 0


failed = list(filter(fails, SEEDS))
print(f"expected every world to keep its promises; these did not: {failed}")
sys.exit(1 if failed else 0)
