# A restart lifted a hub's stop

- **Found by:** independent testing of the fix to a hub's restore.
- **Showed as:** A hub that had been proved to be old paid a payout after a plain restart.
- **Cause:** The proof was only in memory.
- **Fix:** It is a record of the ledger, so it stays with the old data and is gone with it. See [a hub that went back](../hub-restores.md).
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** None.
