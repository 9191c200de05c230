# An idle node or hub ran rounds without a pause

- **Found by:** The random world, whose seed 500013 at 7ee4699c did not end in ten minutes.
- **Showed as:** A node with nothing to do wanted each round at once, until it next wrote a batch.
- **Cause:** Batches that commit on the mirrors wait up to a second for the data folder. The block that notes a commit took them along, but the folder still counted as behind. Its turn then came, with nothing to write, and stayed due.
- **Fix:** A folder that holds the whole log is not behind.
- **Test:** `a_process_sleeps_once_its_load_has_ended` in `crates/journal/tests/recovery`. The world halts any process whose deadline is past after 500 rounds in a row.
- **Cost:** None.
