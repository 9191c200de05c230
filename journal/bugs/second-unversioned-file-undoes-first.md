# A stale file with no version undid a later one

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** A hold went from 600 back to 1,000 USD.
- **Cause:** All such files shared one version.
- **Fix:** The node keeps the version at which each was applied, by its digest, and holds it to that when it comes again. A stale copy that has been edited is a new file, which only a `version` can show to be stale.
- **Test:** `tests/bugs/requests/second-unversioned-file-undoes-first.py` shows it.
- **Cost:** A row for each such file. Going back to an earlier one takes `--force`.
