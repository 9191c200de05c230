# `erase` succeeded at a store that the backup had left

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A standby that had missed `backup set` took over. `erase` there exited with 0, and a restore from the new store showed the payer again.
- **Cause:** It went by the time of the last point, and such an instance goes on filling [the old store](takeover-goes-back-to-old-store.md).
- **Fix:** It exits with 4 there, and names the remedy. `backup set` read the same time, and no longer calls a left store the backup. The other readers, `status` and `backup verify`, speak only of the store that the config names, and `status` lists the problem.
- **Test:** `stores/erase-succeeds-at-a-left-store`, and `stores/backup-set-passes-at-a-left-store`.
- **Cost:** None.
