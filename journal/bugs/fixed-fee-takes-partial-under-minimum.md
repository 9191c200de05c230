# A fixed fee took a partial swap under its minimum

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** 209.84 USD was charged for 199.50 EUR, where the least rate was 0.98.
- **Cause:** The minimum was spread over the amount less the fee, and the whole fixed part was then added.
- **Fix:** A payment that stops early pays no more fee than keeps it at the rate of its stated minimum. A slippage still counts on what the fee leaves.
- **Test:** `flights/fixed-fee-takes-partial-under-minimum`, and `the_minimum_holds` in the checker.
- **Cost:** The operator earns less on such a payment.
