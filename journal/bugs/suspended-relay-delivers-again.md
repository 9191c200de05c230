# A relay that was suspended delivered a packet again

- **Found by:** independent testing against a record of clients' requests
- **Showed as:** After a relay's suspend of 45 s, the shop had 59.994 where the payer was told 49.995, with 5 in doubt.
- **Cause:** The relay's clock had stood still, so it sent a dead packet again with a live deadline. The next node had forgotten the first copy.
- **Fix:** The monotonic clock counts a suspend. And since a hypervisor can stop every clock, the next node gives a repeat no more than 15 s from when it last heard that peer on an earlier connection.
- **Test:** `a_node_whose_clocks_stood_still_does_not_give_a_packet_a_second_life`. The script shows the first half.
- **Cost:** A bundle that never arrived gets R00 if it is sent again after its link was quiet for 15 s. A payment then tries again.
- **Tried first:** On paper, the relay comparing its peer's clock before and after. It cannot tell its own pause from a takeover by a standby that has run for longer.
