# A start from a snapshot that no hub has halted overwrites later books that not every copy had synced

- **Found by:** Review of [the earlier fix](halted-start-overwrites-unsynced-books.md).
- **Showed as:** A node and its mirrors are started from a snapshot while the hub is down, so the node waits. The operator sees the mistake, and brings back the latest data folder alone.
  All that it adds was written while a mirror was down. The next start writes the old books over it, and five confirmed credits are gone.
- **Cause:** The wrong run never learnt that its books were old, so its log did not say so. The folder's extra batches then looked like a tail that a crash left uncommitted.
- **Fix:** A start without two witnesses records which log it adopted, and which copies it heard. It adopted the furthest of those, so one that later shows more from before that start has been exchanged, and is left alone.
  The record also says where the two logs part. Before, any copy was overwritten once the wrong run had taken a checkpoint beyond its last batch.
- **Test:** `journal/unhalted-start-overwrites-unsynced-books`, and `nor_do_books_that_never_learnt_it_however_far_they_have_run` in `crates/journal/tests/recovery/forks.rs`.
- **Cost:** About 130 bytes for each of the last 16 such starts, wherever the log names its mirrors. Their first commit waits for every copy within reach, for up to 2 s if one hangs.
  A folder with an uncommitted tail, which such a start did without, must be emptied by hand if it is put back.
- **Not built:** Doubting every copy until a hub vouches for the log. A former primary's uncommitted tail would stop its next takeover, and a hub that missed the lost history vouches wrongly.
- **What is left:** [A copy that the wrong run did not hear](unheard-mirror-loses-latest-books.md). Any copy counts as that if the run died before its first batch, or after 16 more such starts.

## Two faults that its change of timing showed

| Fault | Fix | Test that failed |
|---|---|---|
| An idle process chose a new mirror, and had no further round in which to claim it | It asks the mirrors for a report | `nor_is_a_mirror_that_holds_the_latest_filled_as_a_spare` |
| Status showed a new mirror as caught up before the record that ends its swap had committed. A crash then left a start that needed the old mirror | It is awaited until that commit | `a_stopped_process_can_gain_a_third_mirror_and_lose_it` |
