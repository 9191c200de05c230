# A payer that started with its clock behind gave an old packet a second life

- **Found by:** independent testing against a record of clients' requests
- **Showed as:** After 45 s down, with the clock 60 s behind, a payment of 5,000 was `complete` and the shop had 5,005.
- **Cause:** The wall clock decided whether the repeat of a packet might still pay. The peer had forgotten the first copy.
- **Fix:** A repeat to an outside receiver only asks, always. See [clocks](../clocks.md).
- **Test:** `a_sender_that_restarts_with_its_clock_behind_does_not_give_its_packet_a_second_life`
- **Cost:** A packet that was journalled but had not reached the last node is no longer delivered by a quick restart. The receiver's total settles it 15.5 s later, and with no total it is `in_doubt`.
