# A payroll and its corrected copy, run together, both paid

- **Found by:** Independent testing of remittances.
- **Showed as:** One receiver got 12 and 13 USD.
- **Cause:** Nothing held another run off between the check for paid rows and the sending.
- **Fix:** The node numbers a file's *editions*. A run begins one, checks, and names it in each row. The node refuses a new row of an earlier edition. Runs of the same rows share an edition. A digest alone would not do: a third run could make an overtaken one current again.
- **Test:** `tests/bugs/requests/keyless-payroll-pays-twice.py` shows it.
- **Cost:** A stored row for each edition, and a lookup for each row of a file with no keys. The command of 7ee4699c names no edition.
