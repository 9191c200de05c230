# An approved payment overpaid a bill

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** A bill of 100 USD got 160, since 60 was paid while the payment of the rest waited.
- **Cause:** The URL was asked before the request was judged, and its answer was stored with it.
- **Fix:** The caller's words are stored, and the [approval asks the URL](../life-of-a-key.md#one-path), by the code that a direct payment uses.
- **Test:** `tests/bugs/requests/approved-bill-pays-what-was-due.py` shows it.
- **Cost:** A new stored request. A payment to a URL that waits through the upgrade goes stale, and its key is free.
