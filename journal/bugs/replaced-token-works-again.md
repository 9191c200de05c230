# A replaced token worked again

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** Repeating the requests that first set an account's and a clerk's tokens revived both.
- **Cause:** Only files of settings were checked for replaced tokens, and revoked staff tokens were not kept.
- **Fix:** Every way to set a token refuses one that was replaced or revoked, whoever had it. Admin and read tokens are hashed with their role, so a former one is refused when it is presented instead.
- **Test:** `tests/bugs/requests/replaced-token-works-again.py` shows it. So does `a_token_that_was_replaced_is_given_to_nobody_and_does_nothing_more` in `crates/lab/tests/engine/approvals.rs`.
- **Cost:** 32 bytes of memory for each revoked staff token, in a record that a hub's standby of 7ee4699c cannot read.
