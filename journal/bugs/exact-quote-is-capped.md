# A quote said that 18,446,744,073.71 buys any larger amount

- **Found by:** Independent testing of sending and prices.
- **Showed as:** A rate of 2.71 in one currency, for 50 billion.
- **Cause:** The estimate was cut to what one bundle can count.
- **Fix:** It is cut only to what an account can hold, and refused beyond that.
- **Test:** `a_quote_for_more_than_one_bundle_can_count_gives_the_whole_cost`.
- **Cost:** None.
