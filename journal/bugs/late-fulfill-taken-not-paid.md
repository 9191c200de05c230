# A Fulfill posted back after a restart got 200 and was never paid

- **Found by:** independent testing of the connectors.
- **Showed as:** With the sender on the same node, the client had nothing.
- **Cause:** The Fulfill waited for a peer to send the bundle again, and any Fulfill got 200 meanwhile.
- **Fix:** [A record of each delivery](../delivery-records.md) brings the flight back. A posted answer gets 200 only once it has met its flight and committed.
- **Test:** `packets::a_fulfill_after_a_restart_counts_though_nobody_sends_the_packet_again`.
- **Cost:** A sending client on the same node can be charged after its connection died with the node.
