"""As new-deposit-hides-hubs-loss, but the last release read the lost deposit.

Both are held, and decided as their memos say. With --control the new capital comes after the repeat.
"""

from frame import run
from new_capital import new_capital_during_a_loss

run(lambda net, control: new_capital_during_a_loss(net, control, was_read_by_last_release=True))
