# One payment that was too large for the cheap relay sent all others by the dear one

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After a payment of 400 failed, other customers' payments of 10 paid 1.9%, though the relay at 0.01% could carry them.
- **Cause:** [A route that had refused](unhonoured-fee-fails-payments.md) counted as down for any amount.
- **Fix:** It counts as down only from the least amount that it has refused.
- **Test:** `payments/large-failure-sends-small-payments-dear`.
- **Cost:** A relay that carries nothing fails each payment that is smaller than all that it has refused so far. Nothing is sent.
