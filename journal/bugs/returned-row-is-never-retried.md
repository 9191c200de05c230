# Returned row is never retried

- **Found by:** Independent testing of remittances.
- **Showed as:** A payroll's row of 20 USD that the bureau has returned cannot be paid with `--retry-failed`, even once its wallet is corrected.
- **Cause:** Tries read only `state`.
- **Fix:** They read the one outcome. A remittance that was given up with nothing back is not tried again.
- **Test:** `tests/bugs/remittances/returned-row-is-never-retried.py`.
- **Cost:** None.
