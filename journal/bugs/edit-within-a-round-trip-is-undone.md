# A change within a dialog's round trip was undone

- **Found by:** Reading the fix of [the dialogs](dialogs-undo-a-colleagues-change.md).
- **Showed as:** A band's most went back to its old value, if it was changed between a dialog's read and its write.
- **Cause:** The write set the whole entry, whatever it had become.
- **Fix:** The writes of bands, budgets and lanes take `was`, which the node compares in the round that makes the change. After a refusal the dialog reads again.
- **Test:** "a change that comes between a dialog's read and its write is kept", in `tests/browser/staff.test.js`.
- **Cost:** After three refusals in a row, the dialog shows the error.
