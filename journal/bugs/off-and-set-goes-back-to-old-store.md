# After `backup off` and a new store, a standby went back to the old one

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A store was changed by `backup off` and `backup set` at the primary alone. A takeover went back to the old store with no problem shown, and a restore from the new one lacked what followed.
- **Cause:** `backup off` forgot [the stores that were left](takeover-goes-back-to-old-store.md), and did not count its own among them.
- **Fix:** It adds its store to them. They count only once the journal has a backup again, and the store in which that begins is taken off the list. So going back to the same store needs nothing more.
- **Test:** `stores/off-and-set-goes-back-to-old-store`, and `stores/backup-begins-anew-in-its-old-store` for the way back.
- **Cost:** A standby of 7ee4699c cannot follow after `backup off`, as after a move.
- **Left:** A takeover before the new store has its first point, which `backup set` waits for, begins the backup anew in the standby's store.
