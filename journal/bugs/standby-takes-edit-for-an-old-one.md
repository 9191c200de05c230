# A takeover dropped an edit of both configs, and a later one applied it over a command

- **Found by:** independent testing of the operator's tools.
- **Showed as:** An overdraft went from 5,000 to 0 and back while the standby was stopped. A later edit to 0 was ignored at the takeover.
- **Cause:** The standby matched its edit with any filing since its folder's last receipt, however long ago that had been undone.
- **Fix:** An edit is matched only with values that the journal still had, or took, after the file was last seen without it.
- **Test:** `an_edit_at_a_standby_is_not_taken_for_one_that_the_journal_had_undone_before` in `filing.rs`, and the script.
- **Cost:** A value that is copied to the standby's file only after the primary's has moved on counts as a new edit.
