# A receipt that a restore had lost in part could not be credited

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** The backup had 47.47 of a payment of 200. `deposit --lost` was refused as if nothing were missing, and a refund completed with 47.47.
- **Cause:** A receipt counted as either whole or lost.
- **Tried first:** ef2bc64b took the amount for the rest of a `short` receipt. It [let a partial receipt be credited twice](partial-receipt-is-credited-twice.md), and was undone. No rule can tell a rest from a total: with 50 of 200 in the books, 150 may be either.
- **Fix:** The amount is always the receipt's total, as the operator's records show it. The account gets what the books lack of that, and a refund sends the total.
- **Test:** `restores/part-lost-receipt-cannot-be-credited`, which used to give the rest and now gives the total, and `restores/part-lost-receipt-is-credited-once`.
- **Cost:** None.
- **Limits:** The receipt itself still shows only its part. A refund that began before the credit stays at that part. The operator's total is believed, also for a receipt that had ended short before the backup.
