# After a standby's data folder was restored, a slip that was taken back made an old limit count as an edit

- **Found by:** the strict form of the random test of filings.
- **Showed as:** A takeover raised a hold from 3 to 1,000.
- **Cause:** A former value is no edit up to the reading that follows a restore. The slip gave that value a later reading.
- **Fix:** A value dates from its first reading since the file and the journal last met.
- **Test:** Seed 184 of the random test in `crates/lab/tests/engine/filing.rs`.
- **Cost:** None.
