# A drill failed its audit when an operator changed a fee during the run

- **Found by:** A run of 1,000 nodes, whose violations were not kept. Provoked again with 36 nodes, of which 12 were given a new fee under load.
- **Showed as:** 60 lines such as "fee: 5 bundles were passed on for other than the payer's fee", with everything delivered.
- **Cause:** The lab was wrong. Its witness held a node to the fee in the config that it started with.
- **Fix:** The witness sees the operator's order. The old fee is allowed until the new one is first seen, since a crash can undo an order.
- **Test:** `witness::bundles::tests::a_relay_may_keep_a_new_fee_only_once_it_is_ordered_and_never_goes_back`.
