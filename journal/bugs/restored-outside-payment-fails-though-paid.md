# After a restore, an outside payment failed though it was paid, or was paid twice

- **Found by:** independent testing of [backups](../backups.md).
- **Showed as:** `failed` with 40 at the wallet. If the restore was finished within its timeout, `complete` with 80 there.
- **Cause:** It went on from what the backup knew.
- **Fix:** A start from restored books abandons it, with all the rest in doubt. A charge offers the connector nothing, since the lost books paid it.
- **Test:** The script in `tests/bugs`.
- **Cost:** The operator settles each, even if nothing was lost.
