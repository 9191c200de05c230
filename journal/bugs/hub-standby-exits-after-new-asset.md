# After an asset was added, a hub's standby exited when it was needed

- **Found by:** independent testing of the operator's tools.
- **Showed as:** "a takeover is possible", and then no hub.
- **Cause:** a standby checked the log against its settings only at its start, and kept the settings of that start.
- **Fix:** it checks every 3 s. Once the journal has outgrown it, it runs its program and config afresh, and exits only if those do not fit either.
- **Test:** `standbys::a_standby_that_the_journal_outgrows_says_so_while_the_primary_runs` in `crates/journal/tests/recovery`, and the script.
- **Cost:** see [copies](../copies.md).
