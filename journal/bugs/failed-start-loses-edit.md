# After a failed start, the next edit of the config was lost

- **Found by:** independent testing of the fixes to the config.
- **Showed as:** A start failed on a port in use. A leaked token was then replaced in the config, and kept paying.
- **Cause:** The failed start replaced the stamp by which the journal knew the folder.
- **Fix:** Each value is judged alone, by [one rule](../config-baseline.md), and the journal files only what it applies. A reading that the journal never takes only lengthens the folder's trail.
- **Test:** `nothing_revoked_returns_no_limit_moves_unasked_no_edit_is_lost_and_no_takeover_fails` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** See [second-edit-lost-at-takeover](second-edit-lost-at-takeover.md).
