# Lost payment of a bill cannot be repeated

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** After a restore, the repeat of a lost payment of a wallet's bill is refused, so its customer is never charged.
- **Cause:** The API refuses a completed incoming payment before the engine takes the order on.
- **Fix:** None, and none has been tried. A plan: During a restore, record the order as undecided.
- **Test:** `tests/bugs/restores/lost-payment-of-a-bill-cannot-be-repeated.py`, which is expected to fail.
- **Cost:** None.
