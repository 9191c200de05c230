"""While a hub's loss is listed, a member's ordinary deposit of new capital is taken for making that loss good.

The hub loses a deposit of 400 for a's customer. Before that is repeated, a's operator pays in 1,000 of its own. The
list is then empty, though the hub has repaid nothing. Once the 400 are repeated, the node lists 400 *too much*, and
the hub's operator, as recovery.md says, withdraws them. With --control the 1,000 come after the repeat.
"""

from frame import run
from new_capital import new_capital_during_a_loss

run(new_capital_during_a_loss)
