# A start on an old data folder brought a revoked token back

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** With an unrelated edit of the fee, the token worked again.
- **Cause:** The journal's copy of the file was wound back to the old folder's.
- **Fix:** [Stamps](../config-baseline.md) say whether a file was edited from the version that the journal has, and nothing is wound back.
- **Test:** The random sequences in `crates/lab/tests/engine/settings.rs`, and the script in `tests/bugs`.
- **Cost:** An edit that is made beside an old folder is named in the log, and not applied.
