# A wallet was not told of an approved payment

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** The incoming payment stayed open until its expiry.
- **Cause:** The task that would complete it ended when the request began to wait.
- **Fix:** The caller's words are stored, and the [approval asks the URL](../life-of-a-key.md#one-path), by the code that a direct payment uses.
- **Test:** `tests/bugs/requests/approved-wallet-payment-is-not-completed.py` shows it.
- **Cost:** None.
