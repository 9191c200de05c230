# A standby that was shown as ready exited at the takeover

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** "The settings file cannot be applied", and nothing served.
- **Cause:** Old edits counted again, and one of them was now refused.
- **Fix:** [Stamps](../config-baseline.md) say whether a file was edited from the version that the journal has, and nothing is wound back. A file that does not fit stops a process only when it first reads the journal. Later, the refusal is logged.
- **Test:** The random sequences in `crates/lab/tests/engine/settings.rs`, and the script in `tests/bugs`.
- **Cost:** None.
