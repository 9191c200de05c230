# A client was told T03 for a packet that it was charged for

- **Found by:** independent testing of the connectors.
- **Showed as:** A node was stopped while its mirrors hung, and rejected a packet whose Fulfill then proved durable.
- **Cause:** "The node is stopping", which leaves the outcome open, was turned into a Reject.
- **Fix:** Such a packet gets 503 over HTTP, and no answer over BTP or by callback.
- **Test:** The script, and `connectors/rejected-packet-is-charged`.
- **Cost:** None.
