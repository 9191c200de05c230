# A replaced token paid through a slow pointer

- **Found by:** Independent testing of connectors.
- **Showed as:** A token that already got 401 made a payment when the pointer answered.
- **Cause:** Only the API checked the token, before its wait.
- **Fix:** Each request of an account's owner carries the token's hash, which the engine checks in the round that acts.
- **Test:** `tests/bugs/requests/replaced-token-pays-through-slow-pointer.py` shows it. So does `a_token_that_was_replaced_is_given_to_nobody_and_does_nothing_more` in `crates/lab/tests/engine/approvals.rs`.
- **Cost:** One more lookup of the account for each request. It was not measured.
