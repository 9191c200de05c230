# A split refund was paid again after a restore

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** Its payer had 49.94 for 30.
- **Cause:** `next_try` added up what the tries had sent, and the books lacked the first one's part.
- **Fix:** A complete try settles all that it was ordered for. A try that was asked for at the wrong address is asked for again at the right one, so its part is charged too.
- **Test:** `restores/split-refund-is-paid-again-after-restore` and `restores/split-refund-is-booked-in-any-order`.
- **Cost:** None.
