# A connector is reimbursed less if the price has moved since its packet

**Still open.**

- **Found by:** Independent testing of connectors. A second reader found that its script had been eased.
- **Shows as:** It delivered 90.81 EUR and was paid 89.03. The rest stays listed until the operator pays it.
- **Cause:** A reimbursement is converted at the price of the day. See [late-fulfill-new-price](late-fulfill-new-price.md).
- **Tried:** The recorded price would be a free option for a customer who pays its own client. Who bears the move is a choice, so a fix may exist.
- **Test:** `connectors/connector-bears-price-move`, which is expected to fail.
