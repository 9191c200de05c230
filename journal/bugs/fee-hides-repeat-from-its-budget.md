# A false repeat just over a ceiling was never counted against it

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A maker with 100 EUR sold 499.
- **Cause:** [The fix for false repeats](new-swap-as-repeat-passes-makers-limits.md) checked a repeat net of the fee, and drew nothing if its gross amount did not fit.
- **Fix:** Every question draws, as far as anything is left.
- **Test:** `makers/fee-hides-repeat-from-its-budget`.
- **Cost:** None.
