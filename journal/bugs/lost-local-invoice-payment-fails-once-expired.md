# A lost payment of a local invoice failed once the invoice had expired

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A customer paid a shop's invoice at the same node, and a restore lost that. The invoice expired before the repeat, which failed and was not listed.
- **Cause:** The repeat was judged by today's clock.
- **Fix:** If it was asked for before the finish and would fail, it is listed, as a swap is. The receiver takes a payment that the operator has charged although its invoice has expired. The invoice's date stays, so no other payment can use it.
- **Test:** `restores/lost-local-invoice-payment-fails-once-expired`.
- **Cost:** During a restore, a new payment of a local invoice that cannot be paid waits for the operator too. A repeat that first comes after the finish still fails, as a swap's does.
