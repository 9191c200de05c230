# A connector is reimbursed less if the price has moved since its packet

**Open.**

- **Found by:** Independent testing of connectors. A second reader found that its script had been eased.
- **Shows as:** It delivered 90.81 EUR and was paid 89.03. The rest stays listed until the operator pays it.
- **Cause:** A reimbursement is converted at the price of the day. See [late-fulfill-new-price](late-fulfill-new-price.md).
- **Why no fix exists:** Somebody would have to pay the difference. The customer may not be charged more than its amount, which one packet can use up. The maker may convert only at a live price.
  That leaves a node's own money. But the connector chooses which answers to drop, and its receiver whether to own up to them later. It would claim the old price only when that is better,
  as often as it liked, and so cost that node more than any limit. The connector never fulfilled the packet, so the loss stays with the party that caused it, and is listed.
- **The two runs:** In one the connector's 502 is an accident. In the other it drops the answer on purpose, and the maker, which is its friend, then moves the price. The last node sees the same packets in both.
  The first needs it to pay the difference, and the second needs it not to.
- **Built, and dropped:** The last node pays a rest of up to a tenth of the packet from its own money. The strict script held. Five such payments in a row then paid the connector 454.05 EUR, for 445.14 that the node had earned.
  Each cost it 1.78, and no limit counted that, though the account had no `overdraft`. A customer may cost only its `overdraft` and `retry_allowance`. A new allowance would bring the bug back once it was spent.
- **Tried on paper:** Charging the difference to what a payment has not yet sent. That is no help for a last or only packet, and gives the connector the same option against the customer.
- **Test:** `connectors/connector-bears-price-move --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
