# The operator's own payment passes for a try of a refund

**Open.**

- **Found by:** The fix of [a customer's key](customers-key-passes-for-refund.md).
- **Showed as:** The operator paid from an account under the keys `refund:ID:1` and `refund:ID:2`. The refund counted both, and followed them to their address.
- **Cause:** `next_try` takes any payment under such a key for a try. Only an account's own token is refused the key.
- **Tried:** 3dba86ad refused it to every caller, and the script held. But `a_refund_goes_elsewhere_only_with_approval_even_after_a_forged_first_try` has staff make such a payment, and failed. That test would have to demand the refusal.
- **Test:** `requests/only-keys-of-refunds-are-kept --operator`, which is expected to fail.
