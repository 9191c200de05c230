# Lost payment of a bill cannot be repeated

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** After a restore, the repeat of a lost payment of a wallet's bill is refused, so its customer is never charged.
- **Cause:** The API refuses a completed incoming payment before the engine takes the order on.
- **Fix:** While an order may be a repeat, it becomes undecided even if its bill is complete, expired with money on it, or lacks less, if its server fails, or if no route is known. A bill that never had money is still refused.
- **Test:** `tests/bugs/restores/lost-payment-of-a-bill-cannot-be-repeated.py`.
- **Cost:** A mistyped URL then waits too, and fails when it is sent. Without `sent=`, the payer of a complete bill is charged all that it received, up to the order's amount, though others may have paid a part.
