# A maker with no price hid the route that passed it as a relay

- **Found by:** Independent testing of suspected bugs.
- **Showed as:** T99 until the timeout, with a working maker nearby. Simulator seeds 513522 and 507053.
- **Cause:** Tolls fell on a refused path's nodes, and the other route had all those nodes and one more.
- **Fix:** They also fall on the conversion and the lanes that were tried.
- **Test:** `a_maker_with_no_price_is_passed_as_a_relay_from_one_that_has`.
- **Cost:** None.
