# A corrected waiting row was called unknown

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** A payroll with a corrected memo exited with 4 at every run.
- **Cause:** The command looked up a key that was called used, and the lookup missed what waits.
- **Fix:** The lookup gives the waiting order, which is compared as a paid one is. Another memo exits with 7. Another amount or receiver is refused, with the approval's id.
- **Test:** `tests/bugs/requests/corrected-waiting-row-is-called-unknown.py` shows it.
- **Cost:** None.
