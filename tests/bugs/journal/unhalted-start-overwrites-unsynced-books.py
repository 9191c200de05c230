"""Books that were all written while a mirror was down are overwritten by old books that no hub has halted.

A node and its mirrors are started from a snapshot while the hub is down. The operator brings back the latest data folder,
and the next start writes the old books over it. With --control no mirror is down.
"""

from brought_back import bring_back_latest
from frame import run

run(lambda net, control: bring_back_latest(net, control, is_hub_down=True))
