# A neighbour had a client take a cap for nothing at each pause of its node

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** On a bound of 20, eight pauses of 2 s left an honest ILP client 80 short. The packets were listed, and the neighbour paid nothing.
- **Cause:** Rule 6 covers only bundles from peer to peer. What a lane left unpaid at a client was limited in number, and not in value.
- **Fix:** A packet that is listed because its node was paused or restarted counts against the lane that brought it, for that client. With what the lane has in flight, that stays within its bound.
  It counts until it is reimbursed, or the operator pays or dismisses it.
- **Turned down:** Counting every listed packet. Any sender could then shut a connector for nothing, by having its own receiver answer R00. Blaming the lane, as for a relayed bundle:
  no hub shows whether a client took a packet, so every restart would show a loss. Paying a late Fulfill moves the loss to an honest previous hop.
- **Test:** The script, and `exits::what_a_lanes_packets_cost_a_client_in_its_nodes_outages_stays_within_the_bound`.
- **Cost:** Once outages have left a whole bound listed, that lane's packets to that client get T05 until the operator settles some, whether the client took them or not.
- **Fixed later:** [Several clients, and the node's own accounts](outages-cost-clients-more-than-a-bound.md).
