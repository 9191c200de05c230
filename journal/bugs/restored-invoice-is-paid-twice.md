# Restored invoice is paid twice

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** An invoice that was paid in the lost window takes a second payment until the credit for the first names it with `--invoice`.
- **Cause:** Only the payer and the account know that it was paid.
- **Fix:** `tallow deposit --lost ID --invoice ID` pays the invoice. Until then the node cannot tell it from an unpaid one, so a payment of any invoice that was opened before the finish becomes a review. To refuse those would turn away all their honest payers.
- **Test:** `tests/bugs/restores/restored-invoice-is-paid-twice.py`, and `credit-for-lost-receipt-pays-its-invoice.py`.
- **Cost:** The operator decides on each such payment. A lost invoice that is first opened again after the finish counts as new.
