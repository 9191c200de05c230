# A receipt that a restore had lost in part could not be credited

**Open.**

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** The backup had 47.47 of a payment of 200. `deposit --lost` was refused as if nothing were missing, and a refund completed with 47.47.
- **Cause:** A receipt counted as either whole or lost.
- **Tried:** ef2bc64b let the rest of a `short` receipt be credited, and the script held. It [let a partial receipt be credited twice](partial-receipt-is-credited-twice.md), which is worse, and was undone. A command that takes the receipt's total, and credits the difference, has not been tried.
- **Test:** `restores/part-lost-receipt-cannot-be-credited`, which is expected to fail.
