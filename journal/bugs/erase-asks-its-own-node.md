# `erase` asked its own node about every old payment

- **Found by:** The test of old history under faults.
- **Showed as:** No erasure of 36,000 payments ended within 120 s.
- **Cause:** [An earlier fix](erase-passes-waiting-remittance.md) asks each receiver that has given no status, and begins again after a restart.
- **Fix:** A payment to the same node is not asked about. If it is open it is a review, which already stops the erasure.
- **Test:** `journal/old-history-in-a-storm`.
- **Cost:** None. Payments to other nodes are still asked about, a few at a time.
