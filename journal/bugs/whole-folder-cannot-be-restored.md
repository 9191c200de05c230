# `restore` failed beside a whole data folder

- **Found by:** Independent testing of the fixes to stores.
- **Showed as:** Exit 1, because the store had lost one segment that the folder had.
- **Cause:** The folder's history counted only if a listed segment had its digest.
- **Fix:** A folder whose archive opens from its start to the backup's anchor gives the history itself.
- **First attempt:** Only if it also had all of the backup's log. It often lacks the last batch, so the script failed now and then.
- **Test:** `stores/whole-folder-cannot-be-restored`.
- **Cost:** None.
