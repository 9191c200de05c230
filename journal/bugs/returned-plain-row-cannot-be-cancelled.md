# Returned plain row cannot be cancelled

- **Found by:** Independent testing of clients.
- **Showed as:** An atomic row with no payee had been returned. Its cancel exited with 3, "money has already arrived", and the next `--retry-failed` paid it.
- **Cause:** `cancel` went by `state`, which stays `complete`, and the command knew a return only by its signed status. The fix of `cancelled-failed-row-is-paid-by-retry` had missed this form.
- **Fix:** Both go by the outcome, also while the money is on its way back. `tallow payment` now says that a row goes again by `--retry-failed`: its advice of a new key would have paid the row twice.
- **Test:** `requests/returned-plain-row-cannot-be-cancelled`.
- **Cost:** None.
