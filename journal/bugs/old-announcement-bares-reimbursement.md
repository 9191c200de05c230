# A relay kept every reimbursement by passing on only the last node's old announcement

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** 200 of 200, after both ends had upgraded.
- **Cause:** The preimage went in the clear to a node whose announcement did not say that it keeps records, and announcements never expire.
- **Fix:** Every reimbursement is sealed. Only the operator's charge sends one in the clear, and only to such a node.
- **Ended:** The code for a running node of 4724764 is gone. No outside payment leaves the mesh at one, and no reimbursement goes in the clear.
- **Test:** `connectors/old-last-node-is-refused`.
- **Cost:** After a lost answer, a connector at a node of the second release, unless that is [a direct peer](old-peers-connector-waits-for-operator.md), is reimbursed only once that node upgrades or the payer's operator charges the payment.
- **Not taken:** Any automatic fallback. An old node cannot sign its refusal, so a relay can play one.
