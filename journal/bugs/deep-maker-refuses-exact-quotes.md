# No exact amount could be quoted through a maker whose depth was over 64 times its room

- **Found by:** Independent testing of the fixes to sending and prices.
- **Showed as:** An idle maker gave 422, "at its position limit".
- **Cause:** The fix of exact-quote-is-capped sampled from the largest total. Three divisions left that above the largest bundle, so each sample was the same.
- **Fix:** Samples begin at the largest bundle, and shrink until they would be dust.
- **Test:** `tests/bugs/payments/deep-maker-refuses-exact-quotes.py`.
- **Cost:** Up to eight samples, in place of three, while no maker has room.
