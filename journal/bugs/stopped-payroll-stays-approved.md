# A stopped payroll stayed approved

- **Found by:** Independent testing of the fixes to requests, from reading.
- **Showed as:** An approved payroll's last row was cancelled by key. Revoking its clerk then cancelled the unpaid rows, and the entry still said `approved`.
- **Cause:** The file was inferred from its last row, which had gone.
- **Fix:** Each approved row records its file. Whenever rows are cancelled or go stale, their file takes that state.
- **Test:** `tests/bugs/requests/stopped-payroll-stays-approved.py` shows it.
- **Cost:** One small record for each approved row, in oversight's version 2. A hub has no rows.
