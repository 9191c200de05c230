# A neighbour with no money shut an honest route one hop on

- **Found by:** Independent testing under overload.
- **Showed as:** 554 of 565 honest packets were refused while it kept 14,336 packets of nothing in flight.
- **Cause:** [Shares do not compose](stalled-free-bundles-use-up-relays-share.md).
- **Fix:** Packets that are worth next to nothing, for the lane's cap, never take the last quarter of its count.
- **Test:** `load/free-flood-shuts-honest-route`, and `free_packets_leave_their_own_party_room_for_those_that_pay`.
- **Cost:** Such packets have a quarter fewer places, and honest ones among them can still be crowded out. A neighbour with credit for a 64th of the lane's cap can flood as before.
