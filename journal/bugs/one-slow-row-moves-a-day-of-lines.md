# One row on a slow clock moved a day's lines into the day before

- **Found by:** Independent testing of the fixes to clocks.
- **Showed as:** Three days of 10 lines had statements of 20, 0 and 10.
- **Cause:** The fix of [fast-rows-outvote-once-their-date-passes](fast-rows-outvote-once-their-date-passes.md) took a quiet night for the leap of a fast clock, so the whole day's rows lost their votes.
- **Fix:** A leap takes the votes only if it matches the step to within a quarter. Otherwise the rows vote as before.
- **Test:** `business/one-slow-row-moves-a-day-of-lines`.
- **Cost:** A clock that stays ahead for longer than a quarter of its error is left to the vote, which can misplace lines by up to that error. The rows alone cannot tell the two cases apart.
