# After a restore, an old settings file undid a limit

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A file exported in the lost window put a hold of 10 back to 1,000, without `--force`.
- **Cause:** The settings' version went back with the books, so a later change seemed older than the file.
- **Fix:** It leaps at the [seam](restored-node-reuses-event-ids.md). Each change after a restore is then newer than any file from before it.
- **Test:** `restores/restore-lets-old-file-undo-a-limit`.
- **Cost:** A restored node's versions have 16 digits.
