# Dialogs undo a colleagues change

- **Found by:** Independent testing of the console.
- **Showed as:** The dialogs for a band and for a budget put back values that were not edited, and some that they do not show.
- **Cause:** They sent the entry as it was when they opened.
- **Fix:** `askToEdit` lays the edits over the entry as it is at the press. A change within that round trip [needed a fix of its own](edit-within-a-round-trip-is-undone.md).
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** A read.
