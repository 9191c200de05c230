# A hub listed a withdrawal that waited to fail as one to pay

- **Found by:** Independent testing of clients.
- **Showed as:** While its `fail` waits for approval, a withdrawal of 1,200 has no mark in the command or the API.
- **Cause:** Only the console marked it, by matching the summaries of approvals.
- **Fix:** The hub puts it in `note`, from the requests that wait.
- **Test:** `tests/bugs/hubs/hub-lists-withdrawal-that-waits-to-fail.py`.
- **Cost:** None.
