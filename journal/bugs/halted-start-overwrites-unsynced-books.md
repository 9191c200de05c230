# A halted start overwrites later books that were written while a copy was down, or all at once

- **Found by:** Review of [the earlier fix](latest-data-loses-to-halted-start.md).
- **Shows as:** A node and its mirrors are started from a snapshot, and the hub halts the node. The operator brings back the latest data folder, as the error says to. The next start writes the old books over it, and five confirmed credits are gone.
- **When:** A mirror was down from the snapshot on. Or none was, and all that followed the snapshot was written in one burst. The same writes, spread over 5 s with every mirror up, are kept.
- **Cause:** A copy is protected only if its last batch names a later batch than the two logs share, and a batch names only what every copy had synced. That stands still while a copy is down. A burst presumably ends before it has moved.
- **Fix:** A node that a hub halts, and a hub that a member stops, record in their log the epoch at which the books were found old. Such a log replaces no copy of an earlier epoch that has any batch which it lacks.
  That record's commit waits for every copy within reach, since the operator may leave any one of them. An ordinary crash leaves no such record, and later epochs are not affected, so it is never cleared.
- **Test:** `journal/halted-start-overwrites-unsynced-books`, in two forms, and `books_that_are_known_to_be_old_replace_no_copy_that_has_more` in `crates/journal/tests/recovery/forks.rs`. The latter fails without the rule, and without the wait.
- **Cost:** The halt takes one more commit, and up to 2 s if a copy hangs. The list of mirrors in the log gains an optional field.
  An earlier copy whose extra batches were never committed, and which the halted run did not reach, must be emptied by hand, unless `accept_loss` has given them up.
- **Fixed later:** [A wrong run that never learns of it](unhalted-start-overwrites-unsynced-books.md).
