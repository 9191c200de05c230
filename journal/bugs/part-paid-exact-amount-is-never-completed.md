# An incoming payment that was paid in part stayed open

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** The wallet heard of 10 of 20 only at the expiry.
- **Cause:** The node took one with an amount to complete by itself. It also waited for ever on an `abandoned` payment that had been settled.
- **Fix:** It completes each that it has opened and not filled, once nothing is in doubt.
- **Test:** `outside/part-paid-exact-amount-is-never-completed`.
- **Cost:** None.
