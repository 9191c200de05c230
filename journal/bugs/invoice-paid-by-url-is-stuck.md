# An invoice that was part-paid by its URL could be neither voided nor refunded

- **Found by:** independent testing against other projects' bug reports
- **Showed as:** `void` said to refund, and `refund` said that there was no return address.
- **Cause:** Only the stranger who opens an incoming payment could close it, and a refund took no address.
- **Fix:** `void` closes a part-paid invoice, and a refund takes `to`.
- **Test:** `tests/bugs/business/invoice-paid-by-url-is-stuck.py`
- **Cost:** None.
