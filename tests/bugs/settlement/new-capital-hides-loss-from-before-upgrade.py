"""As new-deposit-hides-hubs-loss, but the last release read the lost deposit.

The repeat is held, and returned as its memo says. With --control the new capital comes after it.
"""

from frame import run
from new_capital import new_capital_during_a_loss

run(lambda net, control: new_capital_during_a_loss(net, control, was_read_by_last_release=True))
