# The latest data, brought back as the error asked, was overwritten by the old books that had been halted

- **Found by:** independent testing of the operator's tools.
- **Showed as:** A node or hub was started from a snapshot of all its copies, and halted. The operator brought back the latest folder, or both mirrors. The next start wrote the old books over them.
- **Cause:** The halted run had the later epoch, and a later epoch was taken to hold all that any earlier one committed.
- **Fix:** No log replaces a copy whose last batch shows that it committed more than the two share. The start stops, even with `accept_loss`, and the operator empties the copies to be given up.
- **Test:** `crates/journal/tests/recovery/forks.rs`, and the script in its three forms.
- **Cost:** One read from a mirror that has batches which the log lacks. No format changes.
- **Fixed later:** A batch named only what every copy had synced, which took [a second fix](halted-start-overwrites-unsynced-books.md). No books were recognised once the wrong run had taken a checkpoint beyond their last batch number, which took [a third](unhalted-start-overwrites-unsynced-books.md).
