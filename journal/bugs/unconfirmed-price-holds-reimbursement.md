# A reimbursement waits for the operator if an unconfirmed price has moved far

**Open.**

- **Found by:** The fix of [reimbursement-waits-for-a-charge](reimbursement-waits-for-a-charge.md), which left it.
- **Shows as:** The payment is `abandoned` with one packet reserved, until the price returns, a second maker confirms it, or the payer's operator trusts the maker or charges the payment.
- **Cause:** The only route would bring the connector over 1% less than it is owed, and either under the payment's minimum or over a tenth less.
- **Why it stays:** Take two runs in which the only maker's price worsens after the lost answer. In one the market has moved. In the other the maker [names a price in order to keep the money](dear-relay-keeps-unquoted-reimbursement.md).
  With no other price to ask for, the payer's node sees the same in both. The first needs it to pay, and the second needs it to wait. A floor that fell with time would only make the thief wait.
- **Built, and dropped:** Each held the strict script.

  | Attempt | What it broke |
  |---|---|
  | Offer at any price that nobody contradicts | In `peers/dear-relay-keeps-unquoted-reimbursement` the relay kept 49.50 of 50 |
  | Ignore the payment's minimum, and keep only the floor of a tenth | That script held, and so did the plain form. But on a lone maker's word, 100 USD with a minimum of 90 was swapped for 82.55 EUR, and the connector lacked 8.26. A move of 12% still waited. `a_reimbursement_takes_a_price_that_nobody_confirms_only_within_the_minimum_and_a_tenth` failed |
  | Charge and end the payment once its offers are overdue | The payer's node kept the 100 USD, and the connector had 0 of 90.81 EUR with no offer to come. The plain form and two engine tests failed |

- **Not built:** Ending the payment, and going on with the offers from the node's own account. The customer would see `complete` sooner, but the connector would wait as long, and the offers would need a record of their own.
- **Test:** `connectors/unconfirmed-price-holds-reimbursement --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
