# A restart replaced a payment's cause of failure by a false F07

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** Payments to a void invoice whose node was killed during their closing ended with "the payment was closed before all of it arrived", and wrong advice.
- **Cause:** That a payment had given up was not journalled, so the answer to its own closing looked like a new refusal.
- **Fix:** Giving up sets the flag that a stopped payment's record already has.
- **Test:** `payments/restart-hides-why-payment-failed`, which is a race.
- **Cost:** None.
