# A restored local swap completed without its receipt

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** The backup had a swap to the same node in flight. It completed, and the node was lost at once. After the restore it read `complete`, its payer was charged, and its payee had nothing.
- **Cause:** The maker gave its Fulfill again, and the restored node booked it. The receipt was in the lost books.
- **Fix:** On a restored node, a payment to the node itself counts no more than its receipt has taken. A Fulfill beyond that costs the account nothing, whether it comes in time or late. The payment then [waits for the operator](inherited-local-payment-fails-for-good.md), as if the maker had forgotten the bundle.
- **Argued, not built:** To write the receipt from the Fulfill would need all that the receiver decides, such as reviews and invoices, a second time.
- **Test:** `restores/restored-local-swap-completes-without-its-receipt`, and `restored-local-swap-counts-only-its-receipt`. No script has several stripes in flight.
- **Cost:** The node bears the first swap, and keeps its proceeds. If the Fulfill came in time, its cost shows as underwriting. A receipt that only the store has cannot be checked, and its Fulfill is believed.
