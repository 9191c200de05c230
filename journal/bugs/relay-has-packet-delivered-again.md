# A relay had a taken packet given to a client again

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** Each was given three times, at the relay's cost.
- **Cause:** The last node knew a packet by an id that the peer picks.
- **Fix:** A packet marked `Once` is known by its condition, whatever its copies say, while it is unpaid and for 30 to 60 s after.
- **Test:** `outside::doubt::a_relay_can_neither_keep_a_reimbursement_nor_have_a_packet_given_again`.
- **Cost:** A relay that waits longer, or for a restart, or changes the first copy's mark, can still make the receiver a gift.
