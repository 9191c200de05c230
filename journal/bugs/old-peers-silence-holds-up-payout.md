# Beside a peer of the second release, one unanswered packet held up a customer's payout for good

- **Found by:** Independent testing, as a lead.
- **Showed as:** The peer died with a packet of 100 unread, and came back. A customer's payout of 899 then waited for funds, at a node with 449 at the hub and 500 in that peer's hold.
- **Cause:** [A packet that the peer may have counted](withdrawal-outruns-a-capture.md) is left out of what it can release until it answers a question, which this peer never does. That figure also decides whether a payout is within reach, so the peer was never asked to release anything.
- **Fix:** A payout counts on that part of such a peer's hold, as in the second release. If the peer did count the packet, it does not release that much, like any peer that withholds. A withdrawal must still be within the node's own money, which leaves it out.
- **Test:** `settlement/old-peers-silence-holds-up-payout`.
- **Since:** [Flights](../flights.md) ended the guess. Only an overdue flight is left out, and the peer's answer ends it. The test now has a peer of 0873548.
