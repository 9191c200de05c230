# While a hub's loss is listed, a member's new capital counts as making it good

**Still open.**

- **Found by:** Independent testing of restores, with a random model of the guide's steps.
- **Shows as:** A hub loses a deposit of 400. The member pays in 1,000 of its own, and the list is empty. When the 400 are repeated the node lists 400 too much, and the hub's operator withdraws them. In the other order, a sum that is made good just after its payout has been sent again becomes the member's capital, and is not listed.
- **Cause:** Nothing marks a movement as making good, so the node guesses from its sign and size. By the code, the guess also misses the repeat of a line that the second release read, if the listed sum is smaller or has the other sign.
- **Failed attempt:** 7136cd99 marked such movements by a `--key` that begins with `make-good:`, and counted no others. It was reverted, because it paid money twice in two ways:
  [a repeat of a line with no trail](capital-from-before-upgrade-made-good-twice.md) has no mark and stayed listed, and [a node that went back](restored-node-lists-old-make-good.md) took old marks for a new loss.
  A mark needs to name the loss that it makes good, and lines with no trail still need a guess or the operator's word.
- **Test:** `settlement/new-deposit-hides-hubs-loss`, which is expected to fail.
