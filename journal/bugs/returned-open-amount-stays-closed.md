# An incoming payment with no amount ends `closed` though all of it was returned

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A screened shop is paid at its wallet address, the client completes the incoming payment, and the operator returns the money. The invoice is `closed`, which should mean that it keeps a part. Its `received` is 0, which is right.
- **Cause:** `Invoice::end_review` gives `Closed` to an invoice with no amount that keeps nothing.
- **What was tried:** No fix yet. With `void`, its Open Payments client would see `completed` go back to false, and a repeat of its completion would be refused. The invoice does not record that its client completed it.
- **Fix:** The invoice records that its client completed it, and ends `void`.
- **Test:** `business/returned-open-amount-stays-closed`.
