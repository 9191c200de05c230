# A lost swap to the same node failed if the price had moved

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A swap of 100 with a minimum of 99 completed, and a restore lost it. After a move of 2% its repeat failed. The payer had its 100 back, and the shop nothing.
- **Cause:** Its receipt was lost with it, so the repeat swaps again. The first swap's proceeds are in the operator's lanes, and no record ties them to it.
- **Fix:** A swap to the same node that is asked for before the finish is listed for the operator instead of failing. A charge with the first answer's figures posts both sides against the equity, with no swap. The bundle goes to the node's ordinary receiver, so reviews, invoices and remittances are as they were.
- **Dropped:** A draft took a firm quote's figures from the order. But nothing shows that a lost quote was ever given, so a customer could have named any sum.
- **Test:** `restores/lost-local-swap-is-booked-by-its-charge`.
- **Cost:** A new local swap that fails during a restore waits for the operator too. The income shows the charge's two sides as recovered and as underwriting. A pending payment's record has one more state.
- **Limits:** The figures are those of a complete swap. A repeat that today's price allows is made at that price, and one that first comes after the finish can still fail.
- **What stays open:** `restores/lost-local-swap-fails-at-a-worse-price` wants the repeat alone to pay the shop. The restored node cannot tell that request from a new one with a minimum above the market, so anyone could name a price and have the operator pay it.
