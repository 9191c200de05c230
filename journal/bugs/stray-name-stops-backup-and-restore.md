# A stray name stopped the backup

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** One stray file named `Icon\r` in a folder store, or one key with `//` in a bucket, stops every new point, `verify` and `restore`.
- **Cause:** The library failed a whole listing at a name that it could not parse.
- **Fix:** Tallow reads listings itself, and skips what is not its own.
- **Test:** `tests/bugs/stores/stray-name-stops-backup-and-restore.py`.
- **Cost:** None.
