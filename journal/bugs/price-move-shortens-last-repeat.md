# A maker near its limit counted its last repeat short

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After a move of 4% and a short crash, it lost 11.09 of four swaps of 100.
- **Cause:** Each question reserves the best recent rate, so the last was cut down to the room that the others had left.
- **Fix:** [It waits for their answers](unseen-repeat-takes-honest-repeats-room.md), which give back what was not counted.
- **Test:** `makers/price-move-shortens-last-repeat`, also with `--funds`.
- **Cost:** One more round trip.
