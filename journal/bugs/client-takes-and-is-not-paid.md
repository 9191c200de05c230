# A client took a packet and was not paid

- **Found by:** independent testing of the connectors.
- **Showed as:** Its node died before it journalled the Fulfill, and the client did not repeat it.
- **Cause:** The node cannot tell that from a packet that was never taken, and kept no trace of either.
- **Fix:** It cannot be paid unasked. [A record of each delivery](../delivery-records.md) lists it with its amount until the operator pays or dismisses it.
- **Why no more is possible:** Take two runs, in which the client took the packet or never got it. The node's disk and all that it later hears are the same in both. To pay
  unasked is wrong in the second, and to give the packet again is wrong in the first. Only the client's preimage tells them apart.
- **Test:** `connectors/known-client-takes-and-is-not-paid`, `packets::a_packet_whose_fulfill_was_lost_stays_listed_until_the_operator_settles_it`.
- **Cost:** Packets that merely timed out are listed too.
