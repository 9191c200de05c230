# `erase` asked its own node about every old payment

- **Found by:** The test of old history under faults.
- **Showed as:** No erasure of 36,000 payments ended within 120 s.
- **Cause:** [An earlier fix](erase-passes-waiting-remittance.md) asks each receiver that has given no status, and begins again after a restart.
- **Fix:** A payment to the same node is not asked about. If it is open it is a review, which already stops the erasure. That was not enough: each stretch of the search also waited for a commit, while the history grew. The API now skips the stretches that have no such payment.
- **Test:** `journal/old-history-in-a-storm`.
- **Cost:** None. Payments to other nodes are still asked about, a few at a time.
