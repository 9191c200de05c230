# A repeat that a maker had never read took the room of one that it had made

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After a crash of 0.2 s among honest nodes, a maker near its limit lost 81.67 of a swap of 100.
- **Cause:** [The fix for false repeats](new-swap-as-repeat-passes-makers-limits.md) let any repeat under its lane's ceiling be priced in the room that was kept, and cut the next one down to what was left.
- **Fix:** At first, one that did not fit waited for the others' answers. [The limits were then taken off repeats](crashed-maker-passes-its-limits.md).
- **Test:** `makers/unseen-repeat-takes-honest-repeats-room`, also with `--funds`.
- **Cost:** That bug stays open.
