# A delivered payment waits for its operator's charge

**Still open.**

- **Found by:** Independent testing of the fixes to reimbursements, and the long checker.
- **Shows as:** After a lost answer the payment is `abandoned` with one packet reserved, and the connector has nothing, until the payer's operator charges it.
- **Cause:** Without a confirmed price a reimbursement must bring 99% of the debt, so that [no relay can keep it](dear-relay-keeps-unquoted-reimbursement.md). A price that has moved further makes that impossible.
- **Not traced:** The checker's upgrade from 4724764, on seed 2028, left 1 of 36,065 payments so, after about 180 offers. It went from EUR to USD, whose price does not move there. The reasons for refused offers are not in the attempt log.
- **Test:** `connectors/reimbursement-waits-for-a-charge`, which is expected to fail.
