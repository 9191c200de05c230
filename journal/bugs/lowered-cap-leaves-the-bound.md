# A lowered cap left the bound

- **Found by:** Independent testing of the console.
- **Showed as:** A lane's bound stayed at 9,736 under a cap of 100.
- **Cause:** The dialog kept `cap_in`, and did not show it.
- **Fix:** It is a field, which can be emptied.
- **Test:** `tests/browser/staff.test.js`.
- **Cost:** None.
