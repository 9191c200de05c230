# A refused outside repeat was paid once the doubt had ended

- **Found by:** Working on [a refused outside payment that frees a local row](refused-outside-payment-frees-a-retried-local-row.md).
- **Showed as:** A restore lost a credit, and a payment of that money to a wallet. The payment's repeat was refused for lack of money. After `restore --all-repeated` came the credit and a second repeat, which paid the wallet again.
- **Cause:** The refusal left no record, so the operator's word made its key new.
- **Fix:** The key of an outside payment that is refused for lack of money during the doubt is stored. Whenever it comes again, it waits for the operator.
- **Argued, not built:** To list the refused order itself would let the operator send what its caller was told is refused.
- **Test:** `restores/refused-outside-repeat-stays-in-doubt`.
- **Cost:** Each such refusal writes a row, within the account's limit on rows that cost it nothing. A node that has been restored looks for that row at each outside payment.
