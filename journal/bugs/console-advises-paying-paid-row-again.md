# The console advised paying a paid row again

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** The node said not to pay under a new key, and the page said to try again.
- **Cause:** The page replaced any advice that spoke of a key.
- **Fix:** Advice against paying is passed on, before any other rule.
- **Test:** `tests/browser/returns.test.js`.
- **Cost:** None.
