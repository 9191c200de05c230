# A hold that was lowered in the same way a second time stayed high

- **Found by:** independent testing of the fixes to the config.
- **Showed as:** It went 2000, 10, 2000 and 10 in both configs, and a rolling restart left it at 2000.
- **Cause:** A step from one version to another was refused if the journal had ever taken it.
- **Fix:** Each value is judged alone, by [one rule](../config-baseline.md), and the journal files only what it applies. The standby's values are matched with the journal's in order, so the third is left over.
- **Test:** `nothing_revoked_returns_no_limit_moves_unasked_no_edit_is_lost_and_no_takeover_fails` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** A standby looks at its config's time of change ten times a second.
