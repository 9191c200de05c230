# A lost receipt's credit took later STREAM money for its own

- **Found by:** Independent testing of [the fix for released receipts](released-stream-receipt-cannot-be-credited.md), which spread it to screened accounts.
- **Showed as:** A stream paid 30 that the backup had, 20 that were lost, and 15 after the restore. The credit of 50 gave 5, so the shop had 50 of 65.
- **Cause:** The credit inferred from the receipt's first time that nothing had come since the restore.
- **Fix:** The receiver records that, and the credit is [refused with the way on](new-stream-receipt-takes-a-lost-ones-id.md).
- **Test:** `restores/lost-credit-takes-new-stream-money-as-its-own`. The control of `stream-with-lost-middle-cannot-be-credited` had this history, and now has no money after the restore.
- **Cost:** A row for each STREAM receipt of several packets, until a day after the finish. Money that first comes later than that is not recorded.
