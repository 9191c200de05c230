# Released receiver completes repeat for more

- **Found by:** A review of the fixes for restores.
- **Showed as:** If 7ee4699c sent or received a lost payment, a repeat of its key for a higher amount reads as complete. Only the first amount moves.
- **Cause:** That release keeps no mark of the order's sums, and a changed fee looks the same.
- **Fix:** None, and none has been tried.
- **Test:** `tests/bugs/restores/released-receiver-completes-repeat-for-more.py`, which is expected to fail.
- **Cost:** None.
