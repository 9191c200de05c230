# No refund could cross a route with fees over 2%

- **Found by:** Independent testing of the fix for announced-fee-takes-the-payment, which caused it.
- **Showed as:** Every try failed with F04 "state a minimum", which a refund cannot do.
- **Cause:** A refund always had the default slippage.
- **Fix:** A try after one that ended with F04 has a slippage of 10%. That code means that no route which is down would be cheaper.
- **Test:** `a_refund_that_finds_every_route_too_dear_goes_when_it_is_asked_for_again`.
- **Cost:** Such a try may lose up to 11% on its way. A route that is dearer still carries no refund.
