# A payment of an old invoice could not end

- **Found by:** Independent testing of the record of requests.
- **Showed as:** A payment of an old invoice cannot end while its receiver's store is down.
- **Cause:** The bundle that closes a payment waited for the invoice, which it never reads.
- **Fix:** Only a bundle with money needs the invoice that it names.
- **Test:** `tests/bugs/stores/old-invoice-keeps-payment-pending.py`.
- **Cost:** None.
