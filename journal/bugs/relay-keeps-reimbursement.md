# A relay kept every reimbursement that was meant for a connector

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** It took 400 on a bound of 150.
- **Cause:** The preimage was in the bundle.
- **Fix:** It comes from a secret of the two end nodes, and covers the least that must arrive. A relay can still refuse one, which gains it nothing and leaves the packet listed.
- **Test:** `outside::doubt::a_relay_can_neither_keep_a_reimbursement_nor_have_a_packet_given_again`.
- **Still open:** the script asks that the connector be paid, and its relay passes no reimbursement on.
- **Cost:** A last node of an earlier release refuses such a reimbursement. A relay can keep 1%, as it can of a payment on the default slippage.
