# A receipt that was credited as lost was denied to its payer

- **Found by:** Independent testing of the core.
- **Showed as:** Payer and payee both lost a payroll's row of 100. The payee's operator credited it, the payer's repeat heard that nothing had arrived, and `--retry-failed` paid it again. An invoice's repeat ended `failed`.
- **Cause:** [The earlier fix](credited-lost-receipt-arrives-again.md) read the credit only for a bundle with money. A question got the books' total of nothing.
- **Fix:** While a credit exceeds what the books have of a payment, the receiver gives no last word to a payer that [knows of less](credited-part-leaves-payer-pending.md), and says what was credited. So it stays pending until its payer's operator charges it.
- **Not chosen:** To answer that all was taken. The credit does not say what the payer sent, so a partial payment would be charged in full.
- **Test:** `restores/credited-lost-row-is-paid-again`, and `restores/credited-stream-packet-arrives-again --late --control`. The finder's scripts expected no step from the operator. These add the charge.
- **Cost:** That step. The charge is all that the order allowed, so the operator credits back what an exact or partial payment had not spent. A node that has been restored looks up one more key for each closing.
