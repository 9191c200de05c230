# A charged swap to the node's own pointer takes no figures

- **Found by:** Independent testing of the fixes for lost payments to the same node.
- **Showed as:** A lost payment of 42 USD to a pointer in EUR at the same node had delivered 41.95. After the price moved by 8%, its charge delivered 38.85. One for exactly 40 EUR stayed listed.
- **Cause:** Only a payment to a Tallow address counts as a swap, so the line's figures are refused.
- **Fix:** None has been tried, and the bug is open. Figures are booked by one converted bundle, which an outside payment's STREAM sender does not plan.
- **Test:** `restores/charged-pointer-swap-takes-no-figures` and its form `--exact`, which are expected to fail.
- **Cost:** None.
