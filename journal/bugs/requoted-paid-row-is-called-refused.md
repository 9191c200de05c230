# A paid row with a new firm quote was called refused

- **Found by:** Independent testing of remittances.
- **Showed as:** Exit 3 for a row that had been paid.
- **Cause:** The command demanded that the quote's `delivered` was unchanged.
- **Fix:** It uses the [same test of the sums](firm-quote-passes-repeat-check.md) as the check for repeats.
- **Test:** `tests/bugs/requests/requoted-paid-row-is-called-refused.py` shows it.
- **Cost:** None.
