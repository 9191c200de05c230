# Busy payment spends the allowance

- **Found by:** Independent testing of clients.
- **Showed as:** Three `busy` answers to a payment of 300 left 100 of an allowance of 1,000.
- **Cause:** The allowance was spent when the payment was taken on, and `Payments::refuse` undid all but that.
- **Fix:** The payment carries what it took, and a refusal gives that back to the hour that it was taken from. That covers refunds too.
- **Test:** `requests/busy-payment-spends-the-allowance`.
- **Cost:** A payment that a crash forgets before it is recorded still counts for its 24 hours.
