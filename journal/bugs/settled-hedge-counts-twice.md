# Settled hedge counts twice

- **Found by:** Independent testing of the console.
- **Showed as:** A hedge whose money has already moved counts twice, since the Desk cannot say `--settled`.
- **Cause:** The dialog could not say `settled` or `force`.
- **Fix:** It can.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
