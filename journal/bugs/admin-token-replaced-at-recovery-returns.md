# An admin token that was replaced during a recovery worked again

- **Found by:** independent testing of the fixes to the config.
- **Showed as:** At a second recovery from the same backup, the lost token opened an account with an overdraft.
- **Cause:** An empty folder had seen no earlier token, so it revoked none.
- **Fix:** A start revokes the tokens with which its instance last served, if the config has others.
- **Test:** `nothing_revoked_returns_no_limit_moves_unasked_no_edit_is_lost_and_no_takeover_fails` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** After `init` is run again, the lost config's tokens are revoked too.
