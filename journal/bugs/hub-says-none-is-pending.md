# Hub says none is pending

- **Found by:** Independent testing of the console.
- **Showed as:** A hub's console says "None is pending" while 250 withdrawals are.
- **Cause:** An empty later page read as an empty list.
- **Fix:** It steps back.
- **Test:** `tests/browser/hub.test.js`.
- **Cost:** None.
