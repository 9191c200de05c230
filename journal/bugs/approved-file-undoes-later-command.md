# An approved file undid a later command

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** A fee of 10 ppm went to the file's 50.
- **Cause:** The approval skipped the check of versions, and its words only counted one-person changes.
- **Fix:** The words show every change, and the last version that changed any of those entries.
- **Test:** `tests/bugs/requests/approved-file-undoes-later-command.py` shows it.
- **Cost:** A file of settings, or a change of a secret, that waits through the upgrade goes stale.
