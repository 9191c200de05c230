# One second on a slow clock rewrote past days' income

- **Found by:** independent testing of earlier fixes
- **Showed as:** Three closed days with fees of 1, 1 and 1 had 3, -1 and 1.
- **Cause:** The current period followed the clock back, and its close overwrote that period's totals with today's.
- **Fix:** The node waits for a clock that is up to a day behind. Further back, totals go under new keys, which are dropped if the clock leaps forward again.
- **Test:** `a_clock_that_was_behind_rewrites_no_day`. `days_are_kept_apart_after_a_clock_that_was_ahead` guards the other side.
- **Cost:** After a clock that was up to a day ahead, income counts in one quarter until the clock has caught up. A clock that stays days behind until it has caught up by itself is taken for right.
- **Tried first:** On paper, never going back. One moment a year ahead would then put a year's income into one quarter.
