# An ILP client keeps a packet whose Fulfill a cut made late

**Open.**

- **Found by:** Review of the fix of [client-keeps-what-a-long-pause-lost](client-keeps-what-a-long-pause-lost.md).
- **Shows as:** The client gets R00 and is not charged, though the other end was paid. The node bears that as drift, within the lane's bound. A pause of under a second at the deadline does the same.
- **Cause:** A node that runs rejects a packet at its deadline.
- **Why no rule mends it:** Take two runs. In one the line is cut after the next hop has counted the packet in time. In the other the next hop is silent for as long, and gets the preimage only after the expiry.
  The node sees the same in both, since no frame proves when a preimage was learnt. So it charges the client in both, or in neither. In both, a next hop can fulfil as late as it likes, and a connector whose own sender has gone pays.
  In neither, the node bears the packet, within that lane's bound. A limit on late charges would only move that much of the loss to clients, who chose no peer and set no limit, and would keep the R00 from them in every cut.
- **Tried:** If the next link is silent or down at its deadline, a customer's packet becomes a question, as after a pause. The script then held, and so did eight on pauses and stalled hops.
  But with the line left cut, a packet of 6 s had no answer after 25 s, where every packet is promised R00 by its deadline. And the client was charged after the expiry, when a connector can no longer collect.
  A next hop can bring that about at will, by falling silent. So it was dropped.
- **Also built, and dropped:** The late Fulfill charges the client, with no operator. Both forms of the script held. But the client then paid 100 for a packet that it had been told was rejected.
  That breaks the promises that a Reject charges nothing, and that a client pays just for what it heard fulfilled. `a_clients_late_packet_stays_reserved_until_the_operator_settles_it` and
  `a_write_off_ends_no_flight_and_only_the_fulfilled_one_is_lost` failed.
- **What is left to try:** Nothing within the promises. The receiving client fulfilled in time, so it must be paid. The sending client must have its answer during the cut, when only a Reject is possible, so it may not be charged.
  The two then have 200, and the strict script allows 100.
- **Since flights:** The packet stays reserved against the client, whose R00 says so. The late Fulfill makes it the account's `lost`, which the operator charges or bears. So the client cannot spend it twice.
- **Test:** `peers/client-keeps-what-a-cut-lost --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
