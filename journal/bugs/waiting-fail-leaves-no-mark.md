# Waiting fail leaves no mark

- **Found by:** Independent testing of the console.
- **Showed as:** A withdrawal whose Fail waits for approval stays an ordinary row under "Withdrawals to pay".
- **Cause:** The list did not read approvals.
- **Fix:** Its row and dialogs say that it waits to be given back. One person may still confirm it, on purpose: that records a payment which the bank has made, after which the approval gives nothing back.
- **Test:** `tests/browser/hub.test.js`.
- **Cost:** A read at each refresh.
