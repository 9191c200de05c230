# A mistyped store became a folder beside the node

- **Found by:** independent testing of [backups](../backups.md).
- **Showed as:** `backup set s3:/acme/tallow` said that all was backed up. So did `me@nas:/srv`, and a folder inside the data folder.
- **Cause:** All that was no URL was a path, and was created.
- **Fix:** A folder needs its full path, outside the data folder. Spaces around a store's name are dropped.
- **Test:** The script in `tests/bugs`.
- **Cost:** None.
