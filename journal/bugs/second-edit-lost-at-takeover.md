# A token that was replaced in both configs kept paying after a takeover

- **Found by:** independent testing of the fixes to the config.
- **Showed as:** The standby had not been reloaded for an earlier edit. The leaked token paid 100 USD, and no reload or restart ended that.
- **Cause:** A file counted as edited only if its folder had read the journal's version just before. Any other was filed without being applied, so its edits were gone for good.
- **Fix:** Each value is judged alone, by [one rule](../config-baseline.md), and the journal files only what it applies.
- **Test:** `nothing_revoked_returns_no_limit_moves_unasked_no_edit_is_lost_and_no_takeover_fails` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** `stamps.json` holds a copy of `[node]`, as `baseline.toml` did, and is written before and after each start and reload. Each edit writes a row of the history.
- **Wrong guess:** That hashes of whole versions could tell an edited file from an old one. A file is often both.
