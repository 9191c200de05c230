# While a hub's loss was listed, a member's new capital counted as making it good

- **Found by:** Independent testing of restores, with a random model of the guide's steps.
- **Showed as:** A hub lost a deposit of 400. The member paid in 1,000 of its own, and the list was empty. When the 400 were repeated the node listed 400 too much, and the hub's operator withdrew them.
- **Cause:** Nothing marked a movement as making good, so the node guessed from its sign and size.
- **Fix:** A `--key` that begins with `make-good:` marks it, and all of it goes to the sum. With a flag in its place, one key could move money twice.
- **Failed attempt:** 7136cd99 did only that, and paid twice in two ways. [A node that went back](restored-node-lists-old-make-good.md) took old marks for a new loss: on lines that its lost books may have read, a mark now lowers the sum by no more than is listed.
  [A repeat of a line with no trail](capital-from-before-upgrade-made-good-twice.md) has no mark: the guess stays while a loss takes such lines, and [is still open there](new-capital-hides-loss-from-before-upgrade.md).
- **Test:** `settlement/new-deposit-hides-hubs-loss`, and two in `funding/tests/lost_lines.rs`.
- **Cost:** A sum that is paid in without the mark is capital, and stays listed. The list names the mark.
