# A customer filled the history for nothing, by payments that fail

- **Found by:** Reproducing a suspected bug.
- **Showed as:** About 1,000 rows a second. Payments to oneself, invoices, keys of files and returned payouts cost nothing either.
- **Cause:** Each keeps its key for ever, and a customer's rate had no limit.
- **Fix:** Each account has a count of such rows, which time and real payments bring down. Over [its limit](../../docs/reference/limits.md#requests-that-cost-nothing), new keys get `busy` beyond one a second.
  Rows are counted when they end, so a sender may have as many payments pending as before, and each that succeeds lets in 100 more.
- **Test:** `stress/failed-payments-fill-disk`, and `crates/lab/tests/engine/free_rows.rs`.
- **Cost:** An account of which over 99% fails is slowed, its good payments too. The counts are not journalled, so each start allows one more burst, of up to all the payments that may be pending.
  Payments of dust between two accounts of one node are not limited, as the limits promise. Only a fee prices them.
