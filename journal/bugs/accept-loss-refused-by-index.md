# `accept_loss` did not start if the index of history was ahead

- **Found by:** independent testing of the journal.
- **Showed as:** "the history is newer than the journal".
- **Cause:** nothing cut the index or the archives back to the adopted log.
- **Fix:** that start cuts every archive where the log ends, and builds the index again.
- **Test:** `losses::an_index_and_an_archive_that_outlived_their_log_do_not_stand_in_the_way` in `crates/journal/tests/recovery`.
- **Cost:** the time to build the index.
