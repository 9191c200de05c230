# A repeat for 120 completed a lost payment of 80

- **Found by:** A review of the fixes for restores.
- **Showed as:** The order for 120 was `complete` with 80 sent, and the right one was refused.
- **Cause:** The receiver knew only what it took. A lower amount looked like a higher fee that the restore had lost.
- **Fix:** Each payment brings a keyed hash of the sums that its order fixes, which the receipt keeps. A repeat with other sums fails, and leaves its key to the right one. The amount itself would have shown the sender's fee.
- **Test:** `restores/repeat-for-too-much-completes`.
- **Cost:** 6 bytes in a bundle, and 5 in a receipt. One wrong amount in 65,535 passes. Release 7ee4699c neither sends nor keeps the hash.
