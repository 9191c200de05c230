# A piece of three billionths set a whole payment's minimum

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** 700 USD bought 233 EUR at a true price of 1.
- **Cause:** A shallow ladder cut the first piece until rounding hid its rate from the check, and the minimum was scaled up from it. The check also capped a fair worth at 2^64.
- **Fix:** No quote or minimum is scaled up from a piece that comes to under 10,000 billionths anywhere on its way, and the cap is gone.
- **Test:** The script of the same name in `tests/bugs`, and `a_quote_is_judged_even_if_its_fair_worth_is_more_than_a_bundle_can_count`.
- **Cost:** A route that takes only such pieces needs a stated minimum.
