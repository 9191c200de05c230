# A relay kept 99% of a reimbursement by announcing that fee

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** The connector delivered 50 and got 0.50.
- **Cause:** A reimbursement was held to the payment's minimum. That is no floor if it is in another asset, if it is low, or if an exact amount has a generous limit.
- **Fix:** It goes first as a payment on the default slippage would. On any other route its sealed data asks the last node to refuse under 99% of what that node owes for it.
- **Test:** `peers/dear-relay-keeps-unquoted-reimbursement`, `outside::doubt::a_dear_route_carries_a_reimbursement_only_if_it_brings_the_connector_its_due`.
- **Cost:** If nobody confirms the price, or the fees are over 2%, a reimbursement waits while it would be over 1% short. It stays listed meanwhile.
- **Not taken:** A floor from the packet's own plan. A relay can announce 99% for that too, and pass everything on.
