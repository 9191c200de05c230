# While a hub's loss was listed, a member's new capital counted as making it good

- **Found by:** Independent testing of restores, with a random model of the guide's steps.
- **Showed as:** A hub lost a deposit of 400. The member paid in 1,000 of its own, and the list was empty. When the 400 were repeated the node listed 400 too much, and the hub's operator withdrew them. In the other order, a sum that was made good just after its payout had been sent again became the member's capital, and was not listed.
- **Cause:** Nothing marked a movement as making good, so the node guessed from its sign and size.
- **Fix:** A `--key` that begins with `make-good:` gives the movement's key a fixed prefix, which the node sees on its statement. All of such a movement goes to the listed sum, and none of any other. If the operator forgets the mark, the list does not move, which shows at once. The opposite default would take a member's money unseen. The mark is part of the key because a flag would let one key move money twice.
- **Test:** `settlement/new-deposit-hides-hubs-loss`, and `funding/tests/lost_lines.rs`.
- **Cost:** The operator must give the mark. A key with that prefix that an earlier release used would move money again if it were repeated.
