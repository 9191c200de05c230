# A receipt that a restore had lost in part could not be credited

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** The backup had 47.47 of a payment of 200. `deposit --lost` was refused as if nothing were missing, and a refund completed with 47.47.
- **Cause:** A receipt counted as either whole or lost.
- **Fix:** The rest of a `short` receipt can be credited, and a refund pays both parts. The refusal says how much the books have.
- **Not chosen:** Taking any amount. An operator who gave the whole payment would then credit its first part twice.
- **Test:** `restores/part-lost-receipt-cannot-be-credited`, and its form `--whole-first`.
- **Cost:** None. A sender outside Tallow names no whole amount, so the rest of its payment still takes a plain credit.
