# An approved payment found its incoming payment expired

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** A payment to a wallet address failed with F02 if it was approved ten minutes later.
- **Cause:** The URL was asked before the request was judged, and its answer was stored with it.
- **Fix:** The caller's words are stored, and the [approval asks the URL](../life-of-a-key.md#one-path), by the code that a direct payment uses.
- **Test:** `tests/bugs/requests/approved-wallet-payment-has-expired.py` shows it.
- **Cost:** A new stored request. A payment to a URL that waits through the upgrade goes stale, and its key is free.
