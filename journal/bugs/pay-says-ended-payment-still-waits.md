# Pay says ended payment still waits

- **Found by:** Independent testing of the console.
- **Showed as:** The Pay page says that a payment "will be paid once it is approved" after it has been paid or rejected, even after a reload.
- **Cause:** The wait was stored as a refusal.
- **Fix:** It keeps its card, and is looked up until it ends.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
