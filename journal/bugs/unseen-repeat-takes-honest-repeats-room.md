# A repeat that a maker had never read took the room of one that it had made

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After a crash of 0.2 s among honest nodes, a maker near its limit lost 81.67 of a swap of 100.
- **Cause:** [The fix for false repeats](new-swap-as-repeat-passes-makers-limits.md) let any repeat under its lane's ceiling be priced in the room that was kept, and cut the next one down to what was left.
- **Fix:** Only a question may use that room. One that does not fit waits while others are in flight.
- **Test:** `makers/unseen-repeat-takes-honest-repeats-room`, also with `--funds`.
- **Cost:** Near a limit, a repeat that had never left waits for up to 15 s.
