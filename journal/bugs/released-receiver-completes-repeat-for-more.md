# Released receiver completes repeat for more

- **Found by:** A review of the fixes for restores.
- **Showed as:** If 7ee4699c sent or received a lost payment, a repeat of its key for a higher amount reads as complete. Only the first amount moves.
- **Cause:** That release keeps no mark of the order's sums, and a changed fee looks the same.
- **Fix:** None, and none has been tried.
- **Test:** `tests/bugs/restores/released-receiver-completes-repeat-for-more.py`, which is expected to fail.
- **Cost:** None.
- **Why it stays open:** An order for 80, and one for 120 under a fee of 40 that was set in the lost window, leave the same backup and the same tally. A repeat for 120 must fail in the first history and complete in the second. Neither answer moves money, but `failed` would invite a second payment.
