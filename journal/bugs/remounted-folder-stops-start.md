# A data folder that a start did without can stop the next start

**How it ended:** Fixed. [The folder records what was committed](../voters.md#a-folder-that-comes-back), so the two histories no longer look alike. An unconfirmed last write is saved to a file.

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A node and its mirrors die with one unconfirmed batch on the node's disk. It runs once with its volume not mounted. With the volume back it exits, and says that the folder holds confirmed records.
  A twin on an empty disk does the same, if a mirror has restarted and no run has written to it since, and the fenced run has a batch on its own disk alone.
- **Cause:** [A start without two witnesses](unhalted-start-overwrites-unsynced-books.md) heard that disk without the batch, so the batch counts as confirmed.
- **Why it stayed:** Every disk is as it would be if the batch had been confirmed and the mirrors had then gone back to a snapshot. To take it for a tail would lose it there. The error now names both readings, and gives the way out of this one first.
- **Failed attempt:** Not counting an empty folder as heard. That takes the batch for a tail, and `a_start_on_an_empty_folder_does_not_cost_the_real_one_its_last_commit` in `crates/journal/tests/recovery/forks.rs` then starts without a confirmed commit.
- **Not built:** Writing the own disk only after a mirror. It puts two syncs in a row, and whichever copy is written first can have such a tail.
  Nor a note on a fenced run's disk of what it had confirmed. A run that is killed or cut off writes none.
- **Way round:** Empty the data folder.
- **Test:** `journal/remounted-folder-stops-start`.
