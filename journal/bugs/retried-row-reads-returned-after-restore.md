# After a restore, no repeat found the second try of a returned row

- **Found by:** Independent testing of the fixes to remittances.
- **Showed as:** The repeat exited with 3, and the customer was never charged.
- **Cause:** `Tries::of` stopped at a try that was coming back or given up. Only the lost books had seen it come back.
- **Fix:** `--retry-failed` looks past such a try with `lost`, which sends nothing. Making a real try there would pay twice when nothing had come back.
- **Test:** `remittances/retried-row-reads-returned-after-restore`.
- **Cost:** A new field of a payment, and two more requests for each such row.
