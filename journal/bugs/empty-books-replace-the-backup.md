# Empty books replaced the backup

- **Found by:** independent testing of [backups](../backups.md).
- **Showed as:** A hub was started once before `restore`. The command then said that the data folder had all that the backup had. The hub served an empty ledger, and stored that as its latest point.
- **Cause:** A first start has the latest epoch, and recorded nothing that showed what it lacked.
- **Fix:** The journal records the run that began it. Books that began after a point was stored stop, and `restore` refuses them.
- **Test:** The script in `tests/bugs`.
- **Cost:** Whoever wants new books under an old key needs another store.
