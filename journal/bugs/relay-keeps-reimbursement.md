# A relay kept every reimbursement that was meant for a connector

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** It took 400 on a bound of 150.
- **Cause:** The preimage was in the bundle.
- **Fix:** It comes from a secret of the two end nodes, and covers the least that must arrive. A relay can still refuse one, which gains it nothing and leaves the packet listed.
  The sender goes on offering it, and charges its customer only when the last node takes it or proves a refusal.
- **Why no more is possible:** No money can cross a relay that passes none on.
- **Test:** `peers/relay-keeps-reimbursement`, `outside::doubt::a_relay_can_neither_keep_a_reimbursement_nor_have_a_packet_given_again`.
- **Cost:** A relay can keep 1%, as it can of a payment on the default slippage, which stays listed. [An old last node](old-last-node-refuses-reimbursement.md) is not protected.
