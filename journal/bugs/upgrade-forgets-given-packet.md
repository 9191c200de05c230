# A packet that a client was given before the upgrade was neither paid nor listed

- **Found by:** independent testing of the fixes to deliveries.
- **Showed as:** The connector delivered 50, its node was upgraded, and the reimbursement was refused.
- **Cause:** A client is paid only against [a record](../delivery-records.md), and 4724764 wrote none.
- **Fix:** For a week after the upgrade the node keeps that release's rule beside its own (`switch/inherited.rs`): it notes what it pays, and takes a sender's word, once, for any
  other packet. A packet that a peer sends again just after the upgrade is listed.
- **Ended:** The code for a running node of 4724764 is gone. No outside payment leaves the mesh at one, and no reimbursement goes in the clear.
- **Test:** `connectors/old-last-node-is-refused`.
- **Cost:** In that week such a reimbursement goes to the account that has the route today, and only its first piece is taken. The week ends early after 262,144 packets.
  A plain client's packet that expired while the node was down left no trace in 4724764, and cannot be listed.
