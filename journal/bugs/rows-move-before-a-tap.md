# Rows moved before a tap

- **Found by:** Independent testing of the console.
- **Showed as:** On a phone, a tap opened Take for the next remittance.
- **Cause:** Rows kept their places only under a pointer that hovers.
- **Fix:** On a touch screen, remittances, reviews, approvals and withdrawals keep theirs while they are in view.
- **Test:** `tests/browser/counter.test.js`.
- **Cost:** A row that has gone stays, struck out, until a dialog opens or the table leaves the screen.
