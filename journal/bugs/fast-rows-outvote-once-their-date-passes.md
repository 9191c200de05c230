# A right statement loses its lines once a fast clock's date has passed

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Showed as:** After ten rows dated a day ahead, three right ones are in their day's statement, and a day later in the next day's.
- **Cause:** `place_of` discounted only rows that are in the future now, so fast rows got their votes back.
- **Fix:** Rows between a leap and the step back that it explains have no vote, unless a later leap shows that the step was the mistake.
- **Test:** `rows_of_a_wrong_clock_hide_no_others` with 20,000 rows a month ahead, and `business/fast-rows-outvote-once-their-date-passes`.
- **Cost:** One more time for each step in the index's manifest.
