# A paid withdrawal was listed again

- **Found by:** Independent testing of backups.
- **Showed as:** After a hub's restore from a store that never failed, a withdrawal of 300 that the operator had confirmed as paid, or failed, is listed as still to be paid.
- **Cause:** Only the listing of a withdrawal waited for the backup, and not its end.
- **Fix:** `confirm` and `fail` are answered once the backup has them, at a repeat too. Whatever is pending in restored data is listed as `may have been paid`.
- **Test:** `tests/bugs/hubs/paid-withdrawal-is-listed-again.py`, and `crates/ledger/src/tests/restores.rs`.
- **Cost:** Each takes one write to the store, and exits with 4 while that is down.
