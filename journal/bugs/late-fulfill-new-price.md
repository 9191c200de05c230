# A late Fulfill was paid at the new price

- **Found by:** independent testing of the connectors.
- **Showed as:** 44.52 EUR for a packet of 45.41.
- **Cause:** The repeat was converted again.
- **Fix:** [A record of each delivery](../delivery-records.md) keeps the first price. A reimbursement is still converted at the price of the day: the client gets no more than its packet, and what is lacking stays listed for the operator.
- **Test:** `connectors/known-late-fulfill-new-price`. `connectors/reimbursement-at-new-price` still shows the shortfall.
- **Cost:** One more commit for each packet with money.
