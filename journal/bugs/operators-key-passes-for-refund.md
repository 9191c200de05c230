# The operator's own payment passes for a try of a refund

- **Found by:** The fix of [a customer's key](customers-key-passes-for-refund.md).
- **Showed as:** The operator paid from an account under the keys `refund:ID:1` and `refund:ID:2`. The refund counted both, and followed them to their address.
- **Cause:** `next_try` took any payment under such a key for a try. Only an account's own token is refused the key.
- **Tried:** 3dba86ad refused it to every caller. That breaks programs which 7ee4699c let use any key, and `a_refund_goes_elsewhere_only_with_approval_even_after_a_forged_first_try` failed.
- **Fix:** The node records that a payment under such a key was not made by a refund, and the refund passes over it. One that went [where the refund goes](refund-passes-over-payment-to-its-own-address.md) still counts, or the payer would get that twice. Under a policy, the try after such a payment waits for an approver, since that may have been a refund by hand to another address.
- **Test:** `requests/operators-key-passes-for-refund`, and `requests/refund-after-operators-key-is-restored`.
- **Cost:** One small row for each such payment, and a lookup for each try.
- **Limits:** What an earlier release took under such a key still counts. So does a payment with a refund's key and memo while a restore expects repeats, since it may be a lost try. If a restore loses a try, and another payment takes its key before the refund is repeated, the repeat does not ask about that try. The command's remark on what all tries have sent goes by their memos.
