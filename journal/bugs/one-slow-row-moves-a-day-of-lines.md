# One row on a slow clock moved a day's lines into the day before

- **Found by:** Independent testing of the fixes to clocks.
- **Showed as:** Three days of 10 lines had statements of 20, 0 and 10.
- **Cause:** The fix of [fast-rows-outvote-once-their-date-passes](fast-rows-outvote-once-their-date-passes.md) took a quiet night for the leap of a fast clock, so the whole day's rows lost their votes.
- **Fix:** A leap takes the votes only if it matches the step to within a quarter. Otherwise the rows vote as before.
- **Test:** `business/one-slow-row-moves-a-day-of-lines`.
- **Cost:** A clock that stays ahead for longer than a quarter of its error is left to the vote, which can misplace lines by up to that error. The rows alone cannot tell the two cases apart.
- **Why that is a limit:** Take two nodes. One is idle for two days and works for one, on a right clock, which is then set two days behind. The other's clock jumps two days ahead, it works for a day, and the clock is put right.
  Both store the same rows with the same dates, and the right statements differ, so no rule is right for both. A monotonic clock tells a jump from idleness only within one run, and even then not whether the jump made an error or mended one.
  Only a second clock could, such as a hub's, which would give the hub a say in every customer's statement. What does hold is tested by `business/long-fast-clock-keeps-statements-whole`: with that history the days have 8, 0, 16, 8 and 8 lines where each had 8, and every line is in exactly one, in order.
