# Mistyped return replaces payers address

- **Found by:** Independent testing of the console.
- **Showed as:** A return to a mistyped address replaces the payer's own return address for good.
- **Cause:** A review had one address.
- **Fix:** It keeps `payers_address` too, which dialogs offer.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
