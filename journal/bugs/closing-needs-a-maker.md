# A payment stayed pending once its maker stopped making a market

- **Found by:** Independent testing of sending and prices.
- **Showed as:** Pending for good, with every link up.
- **Cause:** The closing was routed as the payment was, through an announced conversion.
- **Fix:** A bundle of nothing goes over any lanes if the payment's routes are gone or failing (`routes/errand.rs`).
- **Test:** `a_payment_closes_although_nobody_converts_its_method_any_more`.
- **Cost:** One more search, within the budget for searches.
