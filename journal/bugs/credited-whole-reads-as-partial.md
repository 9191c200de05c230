# A payment that was credited whole read as partial

- **Found by:** Independent testing of [the fix for a credited part](credited-part-leaves-payer-pending.md), which brought back this older fault.
- **Showed as:** Both nodes were restored with 30 of a payment of 100 that had completed. The payee credited 100. The payer's repeat ended `partial`, and advised paying the rest.
- **Cause:** The receiver gave its books' total to any payer that had counted a part. It could not compare that part, which is in the payer's currency, with the credit.
- **Fix:** A closing says what its payer has counted as delivered. The receiver gives its last word only if that covers the credit. Otherwise the payment waits for its payer's operator, and names the credit.
- **Tried:** To withhold the last word from every payer [left one pending](credited-part-leaves-payer-pending.md) that had counted all that arrived. To compare the credit with what the receipt was to bring failed when the backup had no receipt.
- **Not chosen:** To put the credit in the tally, and let the payer compare. A payer on 7ee4699c would pass it over, and end `partial`.
- **Test:** `restores/credited-whole-reads-as-partial`, and `restores/credited-part-leaves-payer-pending` for the other side. Their `--released` forms have a payer on 7ee4699c.
- **Cost:** A new STREAM frame, `0x80`, in the closing of a payment that has delivered a part. 7ee4699c ignores it.
- **Limit:** A payer on 7ee4699c sends no count, so the receiver goes by its minimum for what it has sent, and allows for the default slippage of 1%. With a lower minimum it waits for its operator though it has counted all. With a higher one, a credit of up to 1% more than it has counted is not seen.
