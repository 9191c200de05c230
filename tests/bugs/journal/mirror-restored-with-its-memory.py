"""A mirror is put back with its memory while the standby is down, which then takes over without a confirmed credit.

With --control the mirror is not put back.
"""

from frame import run
from running_snapshot import take_over_after_restore

run(lambda net, control: take_over_after_restore(net, control, standby_is_away=True))
