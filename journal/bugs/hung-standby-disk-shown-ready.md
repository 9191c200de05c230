# A standby whose disk hung was shown as ready

- **Found by:** independent testing of the journal.
- **Showed as:** `can_take_over`, and then no takeover.
- **Cause:** its disk was first tried when the primary was gone.
- **Fix:** a standby is ready only while its rehearsals succeed.
- **Test:** `standbys::a_standby_is_not_shown_as_ready_while_its_disk_or_an_idle_mirrors_hangs` in `crates/journal/tests/recovery`.
- **Cost:** see [copies](../copies.md).
