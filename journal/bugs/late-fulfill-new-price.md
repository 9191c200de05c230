# A late Fulfill was paid at the new price

- **Found by:** independent testing of the connectors.
- **Showed as:** 44.52 EUR for a packet of 45.41.
- **Cause:** The repeat was converted again.
- **Fix:** [A record of each delivery](../delivery-records.md) keeps the first price. A reimbursement is still converted at the price of the day: the client gets no more than its packet, and what is lacking stays listed for the operator.
  One that the new price put under the payment's minimum was never sent. It now goes as a payment on the default slippage would.
- **Why no more is possible:** The customer's amount is spent, and buys less. If either node made up the rest unasked, a customer that runs its own connector could drop the answers
  to its packets and have a free option at that node's cost.
- **Test:** `connectors/known-late-fulfill-new-price`, `connectors/reimbursement-at-new-price`, also with `--slippage`.
- **Cost:** One more commit for each packet with money.
