# No refund could cross a route with fees over 2%

- **Found by:** Independent testing of the fix for announced-fee-takes-the-payment, which caused it.
- **Showed as:** Every try failed with F04 "state a minimum", which a refund cannot do.
- **Cause:** A refund always had the default slippage.
- **Fix:** A refund or a return can state a minimum or a slippage. The first attempt widened the slippage to 10% by itself, which was [a bug](refund-retry-allows-a-tenth.md).
- **Test:** `a_refund_crosses_a_dear_route_only_on_terms_that_were_stated`.
- **Cost:** None.
