# A refund after many payments by hand froze the node

- **Found by:** Independent testing of [the fix](refund-passes-over-payment-to-its-own-address.md) that brought it.
- **Showed as:** After 2,000 payments by staff under one refund's keys, that refund held the node for over 20 s.
- **Cause:** Each of those payments had the whole series read again.
- **Fix:** The tries' addresses are read once for each walk.
- **Test:** `requests/refund-after-many-payments-by-hand-freezes-node`.
- **Cost:** None.
