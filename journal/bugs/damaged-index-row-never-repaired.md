# A flipped bit in the history's index cut events off for good

- **Found by:** independent testing of the journal. Independent testing of the business features found it too.
- **Showed as:** "this cursor is not from this node's history", through any number of restarts.
- **Cause:** a row that failed its checksum was taken for a place where no row starts.
- **Fix:** the rows before it decide which it is. Damage is logged, and the next start builds the index again.
- **Test:** `a_damaged_row_is_not_taken_for_a_bad_cursor_and_the_next_start_mends_it` in `crates/server/src/storage/history`.
- **Cost:** a bad cursor costs a read of 32 KiB.
