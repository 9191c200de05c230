"""A standby takes over on the word of a mirror that it has seen go back, and loses a confirmed credit.

The mirror is put back with its memory. With --control it is not.
"""

from frame import run
from running_snapshot import take_over_after_restore

run(lambda net, control: take_over_after_restore(net, control, standby_is_away=False))
