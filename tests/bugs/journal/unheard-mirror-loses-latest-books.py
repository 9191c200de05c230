"""The one copy with the latest books is overwritten, if the start on older ones never heard it.

Of three mirrors, the third is down during five credits. The node and two mirrors are then started from a snapshot while
the hub is down. The first mirror, which has the credits, is started later. With --control no mirror is down.
"""

from frame import run
from unheard_mirror import bring_back_unheard

run(lambda net, control: bring_back_unheard(net, control, 5))
