# A Tallow payer in another currency could not pay the crumb that an invoice lacked

- **Found by:** Independent testing of the fix for [shared-invoice-is-paid-a-hair-short](shared-invoice-is-paid-a-hair-short.md).
- **Showed as:** With 0.0000001 KES lacking, a payer of dollars failed with R01 "the amount converts to nothing".
- **Cause:** The sender scaled its probe down to a billionth of a dollar, which rounding on the way turns into nothing.
- **Fix:** The last packet for a Tallow invoice in another asset has the floor of one that fills a receiver's room: 0.00001 in both assets, or a millionth of the order's amount if that is less.
- **Test:** `connectors/crumb-of-invoice-cannot-be-paid`.
- **Since:** [The route sizes that packet](large-order-cannot-pay-crumb.md), and the floor is gone.
