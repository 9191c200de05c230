# A third mirror that missed a takeover was never used while another was down

- **Found by:** independent testing of the journal.
- **Showed as:** no commit with three sound copies of four.
- **Cause:** every other mirror had to confirm the epoch for it.
- **Fix:** a witness needs no confirming, and for a third mirror that this run never wrote to, one may be missing.
- **Test:** `witnesses::a_third_mirror_that_missed_a_takeover_is_used_while_another_is_down` in `crates/journal/tests/recovery`.
- **Cost:** two mirrors vouch for a start without the third only if their logs are of one epoch.
- **Since then:** That fix and its tests in Rust went with [the data folder's vote](../voters.md). The script has a fourth mirror in the folder's place.
