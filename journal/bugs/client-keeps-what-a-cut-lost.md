# A client is not charged for a packet that expires while its node is cut off

**Still open.**

- **Found by:** Review of the manual's caveats.
- **Would show as:** The client gets R00 and keeps the money, though the next hop counted the Fulfill. The loss is drift on that lane, within its bound.
- **Cause:** A packet stays reserved past its expiry only after [a restart](client-keeps-what-a-long-outage-lost.md) or [a pause](client-keeps-what-a-long-pause-lost.md).
- **Why it stays:** If every packet did, a next hop could fulfil as late as it liked, and a connector whose own sender had gone would pay without limit.
- **Test:** None. It was found by reading, and has not been shown on real processes.
