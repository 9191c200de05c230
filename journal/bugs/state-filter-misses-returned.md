# State filter misses returned

- **Found by:** Independent testing of the console.
- **Showed as:** The history's filter "returned" finds none of a sender's returned remittances.
- **Cause:** The filter read `state`, and took `complete` for final.
- **Fix:** It reads the one outcome.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
