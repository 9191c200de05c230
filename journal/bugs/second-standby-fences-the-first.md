# The slower of two standbys took the journal from the one that served

- **Found by:** independent testing of admitted bugs.
- **Showed as:** a needless second takeover.
- **Cause:** a standby that had decided to start never looked again.
- **Fix:** it stands by again if the journal is no longer vacant when its test writes end.
- **Test:** `standbys::a_slow_standby_leaves_the_journal_to_the_one_that_has_taken_over` in `crates/journal/tests/recovery`.
- **Cost:** none.
