# A new operator's held deposit was called credited

- **Found by:** Independent testing of hubs.
- **Showed as:** After `ledger operator`, 20 of 20 deposits of 500 that screening holds are reported as `credited`, at a node with 2,000 open reviews.
- **Cause:** A node's report put first only the deposits of the key that was in office when it connected.
- **Fix:** It treats every key that was ever the operator's alike, and the hub names those at each subscription.
- **Test:** `tests/bugs/hubs/new-operators-held-deposit-is-called-credited.py`.
- **Cost:** None.
