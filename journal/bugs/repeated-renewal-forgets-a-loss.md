# Repeated renewal forgets a loss

- **Found by:** Independent testing of the console.
- **Showed as:** A budget's Renew is called safe to repeat, but the repeat forgets a new loss.
- **Cause:** Every dialog called itself safe to repeat.
- **Fix:** This one offers no repeat, and checks the loss that it showed.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
