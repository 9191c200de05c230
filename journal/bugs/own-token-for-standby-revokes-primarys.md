# A new standby's own admin token revoked the primary's

- **Found by:** independent testing of the rule for a config's edits, which made it.
- **Showed as:** The standby's config got its own token before it ever ran. After a takeover and one back, the first instance answered its own token with 401.
- **Cause:** A takeover revoked every token that the folder had seen, and `init-standby` had copied the primary's record.
- **Fix:** It revokes only those that its instance has run with.
- **Test:** `a_takeover_revokes_no_token_that_the_standby_never_ran_with` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** None. A shared token that a standby did run with is still revoked for both, since that is also how a leak is mended while the primary is lost.
