# A refund that was asked for again accepted fees of up to 10%

- **Found by:** Independent testing of the fix for refund-over-dear-route-never-ends, which caused it.
- **Showed as:** The second try of a refund lost 9% to a relay, though nobody had agreed to that.
- **Cause:** That fix widened the slippage by itself after an F04, since a refund could state none.
- **Fix:** A refund and a return take `minimum` or `slippage_ppm`, as a payment does, and nothing widens unasked. A minimum also lets one cross a maker whose price nobody confirms.
- **Test:** `tests/bugs/business/refund-retry-allows-a-tenth.py`, and `selling::a_refund_crosses_a_dear_route_only_on_terms_that_were_stated`.
- **Cost:** A program that refunds over a route with fees above 2% must state its terms.
