# A backed-up config reopened a removed account, with its token and its overdraft

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** The revoked token worked after a recovery.
- **Cause:** A removal left no trace unless money had moved, so the entry passed for a new one.
- **Fix:** Closed accounts, and removed peers and hubs, leave a row in the history.
- **Test:** The random sequences in `crates/lab/tests/engine/settings.rs`, and the script in `tests/bugs`.
- **Cost:** None.
