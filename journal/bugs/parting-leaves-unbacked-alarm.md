# Removing a peer left an alarm for half a cent

- **Found by:** independent testing of operations.
- **Showed as:** `unbacked` stayed at 0.005.
- **Cause:** The part of a cent in a closed hold counted as stranded.
- **Fix:** Such parts back what customers are owed, though they are no equity.
- **Test:** `funding/tests/own_money.rs`.
- **Cost:** None.
