# A lost swap to the same node fails if the price has moved

**Open.** No fix was built.

- **Found by:** Independent testing of the operator's tools.
- **Shows as:** A swap of 100 with a minimum of 99 completes, and a restore loses it. After a move of 2% its repeat fails. The payer has its 100 back, and the shop nothing.
- **Cause:** Its receipt was lost with it, so the repeat swaps again. The first swap's proceeds are in the operator's lanes, and no record ties them to it.
- **What a fix needs:** A charge that takes the first answer's figures, and posts both sides against the operator's equity with no swap.
- **Test:** `restores/lost-local-swap-fails-at-a-worse-price`, which is expected to fail.
