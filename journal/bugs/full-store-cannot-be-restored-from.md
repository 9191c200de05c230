# A full store could not be restored from

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** The guide's restore cannot begin if the store is full or read-only: `backup set` exits 1, and `restore` then suggests `--without-backup`.
- **Cause:** `backup set` demanded a write.
- **Fix:** While no process runs, it also takes a store whose backup it can read, with a warning.
- **Test:** `tests/bugs/stores/full-store-cannot-be-restored-from.py`.
- **Cost:** None.
