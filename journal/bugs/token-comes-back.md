# A replaced token came back if the account's terms were edited at the same time

- **Found by:** independent testing of the API and business features.
- **Showed as:** Both requests got 200, and the old token paid out the balance.
- **Cause:** The API filled in the token to keep from its own copy, which follows only after the commit.
- **Fix:** The engine resolves what is kept. `tallow account token` has a route of its own, so it no longer writes back terms that it read earlier.
- **Test:** `a_change_of_terms_keeps_the_token_that_the_account_has_by_then` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** None.
