# `restore` failed beside a whole data folder

- **Found by:** Independent testing of the fixes to stores.
- **Showed as:** Exit 1, because the store had lost one segment that the folder had.
- **Cause:** The folder's history counted only if a listed segment had its digest.
- **Fix:** A folder that has all of the backup's log, and whose archive opens from end to end, needs nothing from the store.
- **Test:** `stores/whole-folder-cannot-be-restored`.
- **Cost:** None.
