# One flipped bit in a webhook's cursor file stopped that webhook for good

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** "Its events cannot be read", after every restart.
- **Cause:** The file had no checksum and no other copy.
- **Fix:** The cursor is [in the journal](webhook-begins-again-on-new-standby.md). A file of format 2 is read once, and counts as missing if it is damaged or names no place of the history.
- **Test:** `the_files_of_format_2_are_read_once_and_a_damaged_one_is_missing` in the server's tests, and the script in `tests/bugs`.
- **Cost:** None.
