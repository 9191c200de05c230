# A stopped node did not start with a new mirror in place of one whose disk hung

- **Found by:** independent testing of the fixes to the journal.
- **Showed as:** a start that waited for the mirrors for good.
- **Cause:** since every journal records its mirrors, a dropped one was excused only if it gave no answer at all.
- **Fix:** it is excused whenever it does not give the answer that the start needs.
- **Test:** `members::a_stopped_process_takes_a_new_mirror_for_one_whose_disk_hangs` in `crates/journal/tests/recovery`.
- **Cost:** none.
