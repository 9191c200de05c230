# `--retry-failed` paid a row again that its payer had cancelled

- **Found by:** Independent testing of the fix of [returned-row-is-never-retried](returned-row-is-never-retried.md), which brought it.
- **Showed as:** Mending another row of the file also paid the cancelled one.
- **Cause:** A row that is back may have been returned or cancelled, and both were tried again.
- **Fix:** A cancelled row has no later try.
- **Test:** `remittances/cancelled-row-is-paid-again`.
- **Cost:** None.
