# A reimbursement that waited at an old direct peer named the wrong cause

- **Found by:** Independent testing of the fix of [old-peers-connector-waits-for-operator](old-peers-connector-waits-for-operator.md), which caused it.
- **Showed as:** The connector was at its ceiling, and the payment said that its node must upgrade.
- **Cause:** The sentence went by the last node's version alone.
- **Fix:** It is given only if the last offer got F05, which is how that release answers a sealed one.
- **Test:** The script.
- **Cost:** None.
