# A takeover applied old edits of the config again

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** After a handover, a revoked token paid 500 USD, and a hold was back from 10 at 2,000.
- **Cause:** A standby queued its reloads. At the takeover the journal's copy of the file was wound back to the standby's first, and each reload counted as new.
- **Fix:** [Stamps](../config-baseline.md) say whether a file was edited from the version that the journal has, and nothing is wound back. A standby's reload only replaces the file that it will start with.
- **Test:** The random sequences in `crates/lab/tests/engine/settings.rs`, and the script in `tests/bugs`.
- **Cost:** A takeover parses the config again if it was edited and not reloaded there.
- **Tried first:** A random stamp alone. It lost an edit that was put in force by a rolling restart.
