# Where no record shows whether a value in a config was edited, a limit rises unasked or an edit is ignored

- **Found by:** the design's [own list of limits](../config-baseline.md#what-cannot-be-known), and the strict form of the random test of filings.
- **Shows as:** An old file beside an intact data folder puts an overdraft back from 0 to 5,000. An edit before the first start on an empty folder is ignored. So is a value that goes back while the standby is stopped.
  After an upgrade, a standby's file that got one edit and missed the next applies the first again.
- **Cause:** In each case the file, the folder and the journal are the same as in a history that wants the other answer. An old file is the same as a deliberate edit back, and an edited file on an empty folder is the same as one from a backup.
- **Tried:** [Six other rules](../config-baseline.md). A file's dates are no evidence, since copies and tools set them at will.
- **Fix:** [Settings have one home](../settings.md). No start reads them from a file, so there is no edit to tell. A config that differs is reported until it is mended.
- **Test:** `operations/config-edit-cannot-be-told`, in four forms, and `operations/settings-in-any-order`.
- **Also seen, before the fix:** Four of 6,000 random sequences failed. Seed 5288 has a reload refused for an edit that the journal had taken. It seems to need a new folder that misses its first two receipts, and has not been shown on the real programs.
