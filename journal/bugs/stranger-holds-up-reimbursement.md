# Whoever knew a packet's condition could hold up its connector's reimbursement

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A client kept larger packets with that condition in flight to another account at the connector's node. The connector had nothing after 90 s, and a charge did not help.
- **Cause:** [The wait for a larger copy](crumb-takes-reimbursement-of-packet-in-flight.md) went by the condition alone.
- **Fix:** Only a copy to the same destination is waited for.
- **Test:** `peers/stranger-holds-up-reimbursement`.
- **Cost:** None.
- **Left:** By reading, a receiver that keeps such copies in flight through the connector itself can still delay it. That was not shown.
