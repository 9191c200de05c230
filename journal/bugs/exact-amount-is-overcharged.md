# One exact payment in five cost more than it took

- **Found by:** Independent testing of sending and prices. Also found in testing of the API.
- **Showed as:** Up to 3% too much on a steep ladder, kept by the receiver's node. Quotes were as high.
- **Cause:** The search for the cost stopped at its first, high guess if the second fell a billionth short.
- **Fix:** Each route that is offered is asked, by bisection, for the least amount that delivers enough. The estimate only ranks routes.
- **Test:** `an_exact_amount_costs_the_least_that_delivers_it_on_any_ladder_with_any_fee_and_limit`, over random ladders, fees and limits.
- **Cost:** Up to 64 pricings for each route offered to an exact payment.
