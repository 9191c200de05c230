# `backup verify` passed a stale backup on a machine that the node had left

- **Found by:** Independent testing of the operator's tools, by reading.
- **Showed as:** Exit 0 for a backup that was 7 days old, beside an old data folder of a node that has no standby and runs elsewhere.
- **Cause:** The [check of age](verify-passes-a-stale-backup.md) took an unlocked data folder for proof that the node was stopped.
- **Fix:** It no longer looks at the folder. Only a running process that says that it is storing excuses the age.
- **Argued, not built:** To record a clean stop, in the folder or the store. A node is stopped cleanly before it is moved, and if its new machine never reaches the store, neither record changes.
- **Test:** `stores/verify-passes-stale-backup-on-a-left-machine`. The upgrade test of format 4 expected exit 0 at any age. It now takes exit 3 too, but only for a whole backup that is old.
- **Cost:** Exit 3 for the backup of a process that has been stopped for over a day, on its own machine as on any other.
