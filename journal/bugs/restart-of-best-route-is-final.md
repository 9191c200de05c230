# A whole payment failed for good while its only wide route restarted

- **Found by:** Independent testing of sending and prices.
- **Showed as:** F08 at once, because a narrow route was up.
- **Cause:** Only the routes that were up were asked.
- **Fix:** Before a refusal is final, the routes that are down are asked too. It is not final either while the table is unsettled, a relay is unheard, or the search was cut short, which gave F04 in a flood.
- **Test:** `a_whole_payment_waits_for_the_only_route_that_is_wide_enough`.
- **Cost:** Such a payment waits for its timeout, and then ends with T04 or T99.
