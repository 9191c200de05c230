# Typing withdraws waiting firm quote

- **Found by:** Independent testing of the console.
- **Showed as:** Typing in the form makes a firm-price payment that waits for approval unpayable.
- **Cause:** The form kept the quote of a payment that waited.
- **Fix:** A payment takes its quote from the form as it is sent.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
