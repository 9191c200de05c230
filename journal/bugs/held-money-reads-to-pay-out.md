# Held money reads to pay out

- **Found by:** Independent testing of the console.
- **Showed as:** Money that is held for screening is labelled "to pay out".
- **Cause:** The label followed the account's setting, though the sum has both kinds.
- **Fix:** It reads "held for review or payout".
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
