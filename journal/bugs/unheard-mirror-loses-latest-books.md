# A mirror that a start on older books never heard is overwritten

- **Found by:** Review of [the earlier fix](unhalted-start-overwrites-unsynced-books.md).
- **Showed as:** One of three mirrors is down during five credits. The node and two mirrors start from a snapshot while the hub is down. The mirror that has the credits comes later, and is overwritten.
- **Cause:** A batch named only what every copy had synced, which stands still while one is down.
- **Fix:** Each batch also names the last one that was committed.
- **Test:** The script, and `nor_a_mirror_that_they_never_heard_and_whose_commits_another_had_missed` in `crates/journal/tests/recovery/forks.rs`.
- **Cost:** About two bytes in each batch. Those of formats 1 and 2 read as before.
- **What is left:** [The last commits](unheard-copy-loses-last-commit.md).
