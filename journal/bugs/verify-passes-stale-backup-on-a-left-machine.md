# `backup verify` passes a stale backup on a machine that the node has left

**Open.** No fix has been built.

- **Found by:** Independent testing of the operator's tools, by reading.
- **Shows as:** Exit 0 for a backup that is 7 days old, beside an old data folder of a node that has no standby and runs elsewhere. The age is printed.
- **Cause:** The [check of age](verify-passes-a-stale-backup.md) takes an unlocked data folder for proof that the node is stopped.
- **Argued:** Nothing in the folder tells the two apart. Always checking the age would fix it, but would fail the backup of a stopped node, which the upgrade test of format 4 expects to pass.
- **Way round:** Delete the old data folder.
- **Test:** `stores/verify-passes-stale-backup-on-a-left-machine`, which is expected to fail.
