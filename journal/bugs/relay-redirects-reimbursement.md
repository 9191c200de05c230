# A relay had a connector's reimbursement paid into its own account

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** 400 of 400 went to the relay's account at the last node.
- **Cause:** A debt is found by packet and destination, and the preimage covered only the packet. The relay listed a debt of its own under the same condition, and changed the destination.
- **Fix:** The preimage covers the destination.
- **Test:** `peers/relay-redirects-reimbursement`.
- **Cost:** None. No release has sealed a reimbursement yet.
