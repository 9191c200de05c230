# A relay took 99% of a payment by announcing that fee

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** `complete` on the default slippage, sent 1000.00, delivered 10.00.
- **Cause:** With no cheaper route in the last minute, the slippage was measured from the route's own fees.
- **Fix:** It is measured from fees of at most 1%, whatever was seen.
- **Test:** The script of the same name in `tests/bugs`, and `fees_count_against_the_slippage_for_a_minute_after_a_quote_or_a_delivery`.
- **Cost:** A route whose fees come to over 2% needs a wider slippage or a stated minimum.
