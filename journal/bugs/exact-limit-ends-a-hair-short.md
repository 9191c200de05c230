# An exact amount to a receiver with just that limit ended partial

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** 999.999046404 of 1,000, in 20 packets.
- **Cause:** No amount of billionths gave exactly 1,000, and the sender halved the packet after each decline.
- **Fix:** The packet is cut to the receiver's room. If both that and what is lacking are then worth under a billionth of the sender's asset, the payment is complete.
- **Test:** `a_limit_that_no_packet_can_meet_exactly_is_filled_as_far_as_one_can`.
- **Cost:** `delivered` and `minimum` then show that much less than `deliver`.
