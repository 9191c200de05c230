# An outage after a fast clock has been put right wipes out a day's income

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Showed as:** The clock is two days ahead for a moment. After a later outage of 25 hours, a closed day reads 0 in place of 1.00.
- **Cause:** `Turns::follow` took any leap of half the step for a slow clock's coming back, and dropped all that was closed in the turn. The fix of slow-clock-rewrites-past-income made it.
- **Fix:** Income now reasons as statements do. The node also notes leaps forward. A leap undoes a step back only if it reaches the date that the clock left, and has the clock wrong for no longer than an earlier leap would.
- **Test:** `an_outage_is_not_taken_for_a_slow_clock_that_came_back`, and `business/outage-undoes-mended-clock`.
- **Cost:** One more row in the history for an outage of over a day. It is still an inference: an outage as long as the error, which ends at the very date that the fast clock showed, is taken for the clock's return.
- **Tried first:** Asking for a leap as long as the step, which a later outage still met. Then the new rule missed a clock that came back in two leaps, so leaps since a step are now added up.
