# Inherited local payment fails for good

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** A swap to the same node that is pending in the backup, and completes in the lost window, is `failed` for good after the restore.
- **Cause:** It only asks its receiver, whose receipt was lost with it.
- **Fix:** None. Letting it go on when it is repeated was thought through and dropped: that would pay one that had been cancelled in the window.
- **Test:** `tests/bugs/restores/inherited-local-payment-fails-for-good.py`, which is expected to fail.
- **Cost:** None.
