# A restore reopened a void invoice

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** The invoice was `open` again.
- **Cause:** `takes_power_away` lacked `VoidInvoice`.
- **Fix:** Its answer waits for the backup.
- **Test:** `tests/bugs/restores/restore-reopens-void-invoice.py`.
- **Cost:** While the store is down it acts, but exits with 4.
