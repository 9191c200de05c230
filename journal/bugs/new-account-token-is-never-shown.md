# An account's new token was in force, and shown to nobody

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** `account token` exited with 4 while the store was down, and printed no token.
- **Cause:** A shadowed variable kept the token for requests that wait for approval.
- **Fix:** The two conditions have a name each.
- **Test:** `tests/bugs/restores/new-account-token-is-never-shown.py`.
- **Cost:** None.
