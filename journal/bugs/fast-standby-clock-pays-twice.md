# A standby whose clock was ahead paid an outside receiver twice

- **Found by:** independent testing against a record of clients' requests
- **Showed as:** After a takeover with the clock 20 s ahead, a payment of 50 was `complete`, and the receiver had taken 99.99. A step forward within one run did the same.
- **Cause:** The packet's expiry was journalled as a wall time. The next run thought that it had passed, and took an unchanged total for a loss.
- **Fix:** The expiry is kept on the monotonic clock. A start takes any packet to have its whole life left. See [clocks](../clocks.md).
- **Test:** `a_sender_that_restarts_with_its_clock_ahead_waits_for_its_packet_to_expire`, `a_clock_that_steps_forward_does_not_expire_a_packet`
- **Cost:** After a restart, a packet that did not arrive is sent again only after 15.5 s.
