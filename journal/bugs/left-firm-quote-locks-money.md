# Left firm quote locks money

- **Found by:** Independent testing of the console.
- **Showed as:** A reload or a sign-out leaves a firm quote's money locked for five minutes, and the page can neither pay nor release it.
- **Cause:** Only an edit withdrew the quote.
- **Fix:** So do leaving the page and signing out.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
