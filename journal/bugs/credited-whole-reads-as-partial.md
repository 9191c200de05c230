# A payment that was credited whole reads as partial

**Open** if the payee's backup has nothing of it.

- **Found by:** Independent testing of [the fix for a credited part](credited-part-leaves-payer-pending.md), which brought back this older fault.
- **Shows as:** Both nodes are restored with 30 of a payment of 100 that had completed. The payee credits 100. The payer's repeat ends `partial`, and advises paying the rest.
- **Cause:** The receiver gave its books' total to any payer that had counted a part.
- **Fix:** It also withholds that from a payer that has counted no more than those books, or if the credit is about all that the receipt was to bring.
- **Why the rest is open:** With no receipt, the receiver has no rate by which to compare the credit with what the payer has counted.
- **Tried:** To withhold it from every payer. That passes this script, and [left a payer pending](credited-part-leaves-payer-pending.md) that had counted all that arrived. A fix needs the tally to carry the credit, so that the payer can compare. That is a new frame, and was not built.
- **Test:** `restores/credited-whole-reads-as-partial`. Its `--unseen` form is expected to fail.
- **Cost:** A payment that was credited to within 1% of its whole waits for its payer's operator.
