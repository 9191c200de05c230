# The second of two makers lost a swap that the first had priced anew

- **Found by:** Independent testing of recent fixes.
- **Showed as:** Both crashed, the price moved by 2%, and the second lost all of 99.28.
- **Cause:** The repeat was now over [its ceiling](new-swap-as-repeat-passes-makers-limits.md), so it was not asked about.
- **Fix:** Repeats may come to a quarter more than the ceiling.
- **Test:** `makers/repriced-repeat-passes-second-makers-ceiling`.
- **Cost:** So may false ones. A move of over a quarter within the outage would still lose it.
