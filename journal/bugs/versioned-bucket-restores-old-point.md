# A short listing hid the latest points

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** On SeaweedFS 4.18 with versioning, as the guide advises, no point after about the 1,000th can be restored, yet `verify` and `restore` exit 0 and a deposit of 555 USD is gone.
- **Cause:** The store calls a cut listing complete, and the keeper and the reader believed it.
- **Fix:** Each folder of a bucket has an object that sorts last, and a listing without it is asked for again with pages of 65,000 names, which that store then gives. If it still lacks the end, it fails. So does one that hides the keeper's own chain. `restore` goes on only with `--accept-older`. Listing on from the last name was tried, but cannot pass 1,000 deleted names in a row.
- **Test:** `tests/bugs/stores/versioned-bucket-restores-old-point.py`, `only-the-operator-takes-an-older-point.py`, and `crates/journal/tests/recovery/backups/false_answers.rs`.
- **Cost:** Beyond 65,000 delete markers the backup fails on that store, and what waits for a backup waits. An unmarked bucket of 7ee4699c that takes no writes cannot be checked.
