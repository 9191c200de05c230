# A return that was charged in part said that the rest was written off

- **Found by:** Review of [the fix for a return that was written off](written-off-return-says-on-its-way.md), and then on real processes.
- **Showed as:** While `tallow review return` waited for a return of 50, the operator abandoned it and charged the 8.33 in doubt. The command said that the rest may have arrived and goes only to another address. It had never left.
- **Cause:** The command took every abandoned try with nothing in doubt for one that was written off.
- **Fix:** If the try's sent and written-off parts fall short of its amount, the command asks to be run again, which sends what never left.
- **Test:** `business/charged-return-says-written-off`.
- **Cost:** None.
