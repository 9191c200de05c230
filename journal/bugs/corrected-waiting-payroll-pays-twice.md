# A wage that was corrected while it waited was paid twice

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** 80 USD, corrected to 85 in a file with no keys, was paid as 165.
- **Cause:** The check for corrected rows read only pending payments and the history.
- **Fix:** It first reads the waiting ones, from the new list `/waiting-payments`. That includes approved rows that wait for their turn.
- **Test:** `tests/bugs/requests/corrected-waiting-payroll-pays-twice.py` shows it.
- **Cost:** One more request in a later run.
