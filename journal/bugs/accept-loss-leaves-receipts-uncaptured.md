# After `accept_loss`, later receipts were never captured

- **Found by:** independent testing of the fixes to journals and restores
- **Showed as:** A node had captured 400 and lost those books. It credited the next 400 and never collected them, which left its customers unbacked.
- **Cause:** It took the hub's `captured` and kept its own lower `earned`, so nothing seemed due until that had caught up.
- **Fix:** A start that accepts a loss raises `earned` and `released` to what the hub shows.
- **Test:** `tests/bugs/journal/accept-loss-leaves-receipts-uncaptured.py`
- **Cost:** Receipts that were lost still show as the node's own money, since nothing says whose they were.
