# An approved file left no trace

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** It closed an account, which neither its approver nor `tallow actions` was told.
- **Cause:** Approved files had a path of their own, which wrote no action.
- **Fix:** Both kinds use `make_all`. The approver sees every change, and each approval adds an action in its asker's name.
- **Test:** `tests/bugs/requests/approved-file-leaves-no-trace.py` shows it.
- **Cost:** A row for each approval.
