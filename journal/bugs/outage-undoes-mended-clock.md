# An outage after a fast clock has been put right wipes out a day's income

**Still open.**

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Shows as:** The clock is two days ahead for a moment. After a later outage of 25 hours, a closed day reads 0 in place of 1.00.
- **Cause:** `Turns::follow` takes any leap of half the step for a slow clock's coming back, and drops all that was closed in the turn. The fix of slow-clock-rewrites-past-income made it.
- **Tried:** Asking for a leap as long as the step. The script still failed, and so did `a_clock_that_was_behind_rewrites_no_day`. Next: only a node that kept running can tell a leap from an outage, by its monotonic clock.
- **Test:** `business/outage-undoes-mended-clock`, which is expected to fail.
