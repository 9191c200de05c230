# Waiting fail leaves no mark

- **Found by:** Independent testing of the console.
- **Showed as:** A withdrawal whose Fail waits for approval stays an ordinary row under "Withdrawals to pay".
- **Cause:** The list did not read approvals.
- **Fix:** Its row and dialogs say that it waits to be given back. The hub still lets one person confirm it.
- **Test:** `tests/browser/hub.test.js`.
- **Cost:** A read at each refresh.
