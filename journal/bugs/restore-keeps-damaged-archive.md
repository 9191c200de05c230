# A restore kept a damaged archive

- **Found by:** Independent testing of retention.
- **Showed as:** `restore` says that a data folder with 2 of its 30 MB of archive "has all that the backup has" and fetches nothing, so the node cannot start though its backup is sound.
- **Cause:** Only the logs were compared.
- **Fix:** The folder's archive is always checked against the backup, and mended from it. A folder that lacks the archive beyond the backup is set aside.
- **Test:** `tests/bugs/stores/restore-keeps-damaged-archive.py`.
- **Cost:** A restore reads all of the archive.
