# `backup verify` passed a stale backup at a stopped standby

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** Exit 0 for a backup that was 7 days old, while the primary ran and had confirmed 500 USD since.
- **Cause:** The [check of age](verify-passes-a-stale-backup.md) took any unlocked data folder for proof that the node was stopped.
- **Fix:** It no longer does. At first that held only for a config of several instances, which missed [a machine that a node has left](verify-passes-stale-backup-on-a-left-machine.md).
- **Test:** `stores/verify-passes-stale-backup-at-stopped-standby`.
- **Cost:** Exit 3 also when every instance has been stopped for over a day.
