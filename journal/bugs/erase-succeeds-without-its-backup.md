# `erase` succeeded at an instance that did not write the journal's backup

- **Found by:** Independent testing of backups.
- **Showed as:** Exit 0, and the payer's name was back after a restore.
- **Cause:** The command, and the wait for a backup, went by the instance's config.
- **Fix:** Both go by the journal. To an instance whose config lacks the backup, its store is down.
- **Test:** `restores/erase-succeeds-without-its-backup`.
- **Cost:** `erase` exits with 4, and not 1, when the backup lacks the erasure.
