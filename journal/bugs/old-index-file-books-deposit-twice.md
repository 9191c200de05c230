# One file of another index made a hub book a deposit twice

- **Found by:** independent testing of the operator's tools.
- **Showed as:** 1,600 for a deposit of 800 that was repeated under its key.
- **Cause:** a bucket's checksum was tied to nothing, so a run with another salt passed, and every lookup missed.
- **Fix:** the checksum is seeded with the salt, the run and the place, and a start reads one bucket of each run.
- **Test:** `a_run_of_another_index_of_the_same_history_is_not_taken_for_this_ones` in `crates/server/src/storage/history`.
- **Cost:** the index is at version 2, so the first start after the upgrade builds it again.
