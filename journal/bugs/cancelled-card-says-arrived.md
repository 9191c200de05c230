# Cancelled card says arrived

- **Found by:** Independent testing of the console.
- **Showed as:** The card of a cancelled remittance says that it was paid and arrived.
- **Cause:** The card read `state`, and only once.
- **Fix:** It reads `outcome`, while that can change.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
