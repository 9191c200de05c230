# Adding a standby made a webhook send its whole history again

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** 501 delivered events came again, if the new standby took over before the primary had served once more.
- **Cause:** A node without standbys kept the cursor in a file, which the standby did not have.
- **Fix:** Every node keeps cursors and refused events in its journal. So a lost disk does not make a webhook begin again either.
- **Test:** The script in `tests/bugs`.
- **Cost:** A commit for each stretch of events that a webhook delivers.
