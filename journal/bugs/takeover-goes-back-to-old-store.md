# A takeover took the backup back to the old store

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** `backup set` was run at the primary alone. After a takeover nothing was reported, and a restore from the new store lacked a credit that was 70 s old.
- **Cause:** The journal recorded that there was a backup, but not that it had moved.
- **Fix:** It keeps the last 16 stores that a command has left. An instance whose config names one is treated as one that names none: it reports that, and what a restore could repeat waits. It goes on filling the old store. It cannot follow by itself, since each instance has its own path and access key.
- **Test:** `stores/takeover-goes-back-to-old-store`.
- **Cost:** Outside payments and returns wait at such an instance until `backup set` is run there. A standby of 7ee4699c cannot follow once the store has moved.
- **Left:** A move is not recorded if it is made by editing the config, at a standby alone, or while the primary is stopped. Instances may name one store differently, so a difference alone proves nothing.
