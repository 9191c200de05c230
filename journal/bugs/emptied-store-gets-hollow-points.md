# An emptied store got points without their history

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** If the scrub is first to meet an emptied store, `status` says "up to ..., 0 s ago" for new points that have 3 of their 6 segments, and `restore` finds no backup.
- **Cause:** Only a loss that the listing found had the segments listed again.
- **Fix:** Every loss does, and no point counts until it is mended.
- **Test:** `tests/bugs/stores/emptied-store-gets-hollow-points.py`.
- **Cost:** None.
