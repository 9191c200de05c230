# An edit that was made for a rolling upgrade was lost

- **Found by:** independent testing of the fixes to the config.
- **Showed as:** A token that was replaced in both configs before the handover still worked after it.
- **Cause:** Under format 2 a standby's `baseline.toml` never moved, so it did not match the journal's version, and the file showed no edits.
- **Fix:** Each value is judged alone, by [one rule](../config-baseline.md), and the journal files only what it applies. `baseline.toml` is the folder's last reading, and a value that the journal already has is no edit.
- **Test:** The script in `tests/bugs`.
- **Cost:** See [second-edit-lost-at-takeover](second-edit-lost-at-takeover.md).
