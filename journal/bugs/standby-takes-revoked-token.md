# A standby let a replaced admin token read

- **Found by:** a lead from independent testing of the fixes to the config.
- **Showed as:** The token was replaced at the primary alone. The standby still gave it `/v1/notices`, `/v1/journal` and `/metrics`.
- **Cause:** Only a node that had started read the list of revoked tokens.
- **Fix:** A standby reads it each time that it checks the log, which is every 3 s. Notices are served only by a node that is ready.
- **Test:** `a_standby_learns_from_the_log_that_its_admin_token_was_replaced` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** Each check indexes the history's newest rows.
- **Left:** [A standby that follows a very long log](standby-keeps-a-replaced-token.md), which has been fixed since.
