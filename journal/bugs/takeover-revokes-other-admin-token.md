# A takeover revoked the other instance's admin token

- **Found by:** independent testing of the fixes to the config.
- **Showed as:** Each config had been given its own new token. After a takeover and one back, the first refused its own, and every reload.
- **Cause:** The journal kept one set of tokens in force, and an instance that had replaced any revoked them all.
- **Fix:** It keeps a set for each instance. A revoked admin token no longer stops a reload's other edits.
- **Test:** `nothing_revoked_returns_no_limit_moves_unasked_no_edit_is_lost_and_no_takeover_fails` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** None.
