# A drained node kept a payment to its own full account pending

- **Found by:** A run against the promises, once.
- **Showed as:** The payment stayed `pending` past its timeout, with its amount reserved.
- **Cause:** A drained node sent no closing, not even to its own receiver.
- **Fix:** That one goes, since it leaves nothing in flight.
- **Test:** `payments/drained-node-keeps-home-payment-pending`.
