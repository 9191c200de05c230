# A hedge's other side passed its position limit

- **Found by:** Independent testing of the desk and the treasury.
- **Showed as:** 5,000 EUR on a limit of 1,000, with no `force`.
- **Cause:** Only the named asset was checked.
- **Fix:** Both sides are, and an asset that is no longer listed has a limit of zero.
- **Test:** `flights/hedges-other-leg-passes-limit`.
- **Cost:** None.
