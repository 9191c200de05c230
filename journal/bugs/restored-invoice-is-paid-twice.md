# Restored invoice is paid twice

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** An invoice that was paid in the lost window is open after the restore, and takes a second payment unless it is voided.
- **Cause:** `tallow deposit` knows no invoice.
- **Fix:** None, and none has been tried. The guide says to void it.
- **Test:** `tests/bugs/restores/restored-invoice-is-paid-twice.py`, which is expected to fail.
- **Cost:** None.
