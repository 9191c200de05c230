# A connector at an old node past a relay waits for the payer's operator

**Still open.**

- **Found by:** Review of the manual's caveats.
- **Would show as:** The receiver has the packet, the connector has nothing, and the payment is `abandoned`. At a direct peer it goes by itself, [but only once](old-peers-outage-voids-reimbursement.md).
- **Cause:** A node of 4724764 takes only a reimbursement in the clear, which a relay could keep, and it would pay a repeat too.
- **Why it stays:** Such a node cannot sign its refusal, so [a relay could play one](old-announcement-bares-reimbursement.md).
- **Way round:** Upgrade nodes that have connectors first.
- **Test:** None. It was found by reading, and has not been shown on real processes.
