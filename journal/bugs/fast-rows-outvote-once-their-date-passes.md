# A right statement loses its lines once a fast clock's date has passed

**Still open.**

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Shows as:** After ten rows dated a day ahead, three right ones are in their day's statement, and a day later in the next day's.
- **Cause:** `place_of` discounts only rows that are in the future now, so fast rows get their votes back.
- **Tried:** Nothing yet. Rows between a leap and the step that undoes it should have no vote.
- **Test:** `business/fast-rows-outvote-once-their-date-passes`, which is expected to fail.
