# Returning a screened payment raised `invoice_created` again

- **Found by:** independent testing of the business features
- **Showed as:** One invoice had two such events, with different ids.
- **Cause:** The event is told from the row, and an invoice whose money has all gone back looks new.
- **Fix:** Only the row that was written at the invoice's own time raises it.
- **Test:** `tests/bugs/business/invoice-created-twice.py`
- **Cost:** None.
