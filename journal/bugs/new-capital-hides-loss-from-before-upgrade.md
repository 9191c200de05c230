# New capital counts as making good a loss from before the node's upgrade

**How it ended:** The node no longer guesses. It holds such a deposit or withdrawal for review, as it does a customer's, and the operator says which it is.

- **Found by:** Review of [the fix for other losses](new-deposit-hides-hubs-loss.md).
- **Shows as:** That bug, if the second release read some of the lost lines.
- **Cause:** That release stored nothing of a deposit or withdrawal in no customer's name, and the hub has lost its key. So its repeat and new capital reach the node as the same kind of line, with a key that nobody knows.
- **Failed attempt:** To take every unmarked one for capital, in 7136cd99. [The repeat then stayed listed](capital-from-before-upgrade-made-good-twice.md), and was paid again.
- **Test:** `settlement/new-capital-hides-loss-from-before-upgrade`, and `new-withdrawal-hides-surplus-from-before-upgrade`.
