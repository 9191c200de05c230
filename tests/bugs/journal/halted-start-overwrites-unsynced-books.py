"""Books that were all written while a mirror was down are overwritten by the old books of a start that was halted.

A node and its mirrors are started from a snapshot, and the hub halts the node. The operator brings back the latest data folder,
as the error says to, and the next start writes the old books over it. With --burst no mirror is down, but the books are written
all at once. With --control no mirror is down, and they are written over 5 s.
"""

import sys

from brought_back import bring_back_latest
from frame import run

run(lambda net, control: bring_back_latest(net, control, is_burst="--burst" in sys.argv and not control))
