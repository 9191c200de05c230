# `pay --file --streamed` paid a file only in part if a row had `deliver`

- **Found by:** Independent testing of payrolls, as a lead.
- **Showed as:** The dry run found no fault. The run paid the other rows, and the node refused that one.
- **Cause:** The file was checked without its mode.
- **Fix:** Such a file is refused with the line, before anything is paid.
- **Test:** `business/streamed-file-is-paid-in-part`.
- **Cost:** With `--streamed` the file is read once more.
