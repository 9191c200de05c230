# Restored invoice is paid twice

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** An invoice that was paid in the lost window takes a second payment until the credit for the first names it with `--invoice`.
- **Cause:** Only the payer and the account know that it was paid.
- **Fix:** In part: `tallow deposit --lost ID --invoice ID` pays the invoice. To stop every invoice that the backup had open would turn away all their honest payers, for the sake of one who pays twice.
- **Test:** `tests/bugs/restores/restored-invoice-is-paid-twice.py`, which is expected to fail. `credit-for-lost-receipt-pays-its-invoice.py` holds.
- **Cost:** None.
