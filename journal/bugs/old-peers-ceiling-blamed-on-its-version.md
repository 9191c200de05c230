# A reimbursement that waited at an old direct peer named the wrong cause

- **Found by:** Independent testing of the fix of [old-peers-connector-waits-for-operator](old-peers-connector-waits-for-operator.md), which caused it.
- **Showed as:** The connector was at its ceiling, and the payment said that its node must upgrade.
- **Cause:** The sentence went by the last node's version alone.
- **Fix:** It is given only if the last offer got F05, which is how that release answers a sealed one.
- **Ended:** The code for a running node of 4724764 is gone. No outside payment leaves the mesh at one, and no reimbursement goes in the clear.
- **Test:** `connectors/old-last-node-is-refused`.
- **Cost:** None.
