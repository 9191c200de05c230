# A waiting payment was called refused

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** Its repeat and its lookup exited with 3, and its approval then paid it.
- **Cause:** The balance was checked before the key, and the lookup missed what waits.
- **Fix:** [One lookup](../life-of-a-key.md) comes first, for every token. A waiting payment can be cancelled by its key. The first version put the lookup before the check of roles too, which an older script caught.
- **Test:** `tests/bugs/requests/waiting-payment-is-called-refused.py` shows it. So does `a_key_that_waits_or_was_rejected_is_the_same_to_its_owner` in `crates/lab/tests/engine/approvals.rs`.
- **Cost:** The lookup of a waiting payment gives 403 `awaits_approval` in place of 404.
