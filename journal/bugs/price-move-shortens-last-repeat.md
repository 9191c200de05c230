# A maker near its limit counted its last repeat short

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After a move of 4% and a short crash, it lost 11.09 of four swaps of 100.
- **Cause:** Each question reserves the best recent rate, so the last was cut down to the room that the others had left.
- **Fix:** At first, it waited for their answers. [The limits were then taken off repeats](crashed-maker-passes-its-limits.md).
- **Test:** `makers/price-move-shortens-last-repeat`, also with `--funds`.
- **Cost:** That bug stays open.
