# A hub's console hid that a withdrawal may have been paid

- **Found by:** Independent testing of clients.
- **Showed as:** After a restore, a paid withdrawal of 300 is under "Withdrawals to pay" with no warning.
- **Cause:** The page never read `note`.
- **Fix:** It shows the note in the row and in both dialogs.
- **Test:** `tests/browser/hub.test.js`.
- **Cost:** None.
