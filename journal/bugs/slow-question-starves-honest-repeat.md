# One hung receiver made a restarted maker lose another's swap

- **Found by:** Independent testing of recent fixes.
- **Showed as:** Near its limit, after a short crash, it lost all of a swap of 100.
- **Cause:** A repeat with no room waited for the other questions, for longer than it had.
- **Fix:** [The limits were then taken off repeats](crashed-maker-passes-its-limits.md).
- **Test:** `makers/slow-question-starves-honest-repeat`.
- **Cost:** That bug stays open.
