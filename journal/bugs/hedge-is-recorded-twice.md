# Hedge is recorded twice

- **Found by:** Independent testing of the console.
- **Showed as:** A sale of 5,000 EUR is recorded twice when it is entered again after the Desk said "safe to repeat".
- **Cause:** Each dialog made a new key, and kept it nowhere.
- **Fix:** `askOnce` stores the request until it is answered, and every tab offers only that one.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
