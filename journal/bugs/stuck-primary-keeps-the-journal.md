# A primary that could not commit kept a ready standby from taking over

- **Found by:** independent testing of the journal.
- **Showed as:** no credit for 45 s, while a takeover was shown as possible.
- **Cause:** heartbeats depended only on the connection.
- **Fix:** a primary with a commit waiting for 10 s falls silent while two mirrors hear a ready standby.
- **Test:** `standbys::a_primary_that_cannot_commit_leaves_the_journal_to_a_standby_that_can` in `crates/journal/tests/recovery`. The script covers the real driver.
- **Cost:** none.
- **Tried first:** stopping the heartbeats alone. The rounds then stopped too, and the thread that speaks for a busy primary spoke for this one.
