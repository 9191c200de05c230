# A reimbursement waits for the operator if an unconfirmed price has moved far

**Open.**

- **Found by:** The fix of [reimbursement-waits-for-a-charge](reimbursement-waits-for-a-charge.md), which left it.
- **Shows as:** The payment is `abandoned` with one packet reserved, until the price returns, a second maker confirms it, or the payer's operator trusts the maker or charges the payment.
- **Cause:** The only route would bring the connector over 1% less than it is owed, and either under the payment's minimum or over a tenth less.
- **Why it stays:** The node sees the same when a maker or relay [names a price in order to keep the money](dear-relay-keeps-unquoted-reimbursement.md). A floor that fell with time would only make the thief wait.
- **Not tried:** Ending the payment, and offering the money from the node's own account. The connector would wait as long.
- **Tried:** Offering at any price that nobody contradicts. The strict script held, and in `peers/dear-relay-keeps-unquoted-reimbursement` the relay then kept 49.50 of 50.
  Any floor between the two only moves the case. And the script needs 100 USD to be swapped for 89.43 EUR against a stated minimum of 90, on one untrusted maker's word. The brief says to refuse that.
- **Test:** `connectors/unconfirmed-price-holds-reimbursement --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
