# A peer that used one bundle id twice had a client take packets unpaid

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** The client's late Reject of an expired packet ended the next one with that id, and its Fulfill was dropped.
- **Cause:** A client's answer found its flight by the bundle's id.
- **Fix:** Each delivery has a fresh id, which ends with its flight.
- **Test:** `packets::a_clients_late_reject_does_not_end_a_later_packet_with_the_same_id`.
- **Cost:** None.
