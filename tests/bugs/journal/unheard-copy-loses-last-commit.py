"""A mirror that a start on older books never heard is overwritten, if all that it adds is one commit.

The node and its other two mirrors are started from a snapshot while the hub is down. With --control it adds five.
"""

from frame import run
from unheard_mirror import bring_back_unheard

run(lambda net, control: bring_back_unheard(net, False, 5 if control else 1))
