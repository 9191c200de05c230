# A last node whose clock was ahead did not reimburse its connector

- **Found by:** a search for stored wall times
- **Showed as:** A connector delivered a packet and then rejected it. The last node's clock stepped a minute ahead, and the reimbursement was refused for good.
- **Cause:** The record of a rejected packet was dropped 30 s after its expiry by the wall clock.
- **Fix:** It is kept for 45 s on the monotonic clock, from its end or from a start.
- **Test:** `a_last_node_whose_clock_is_ahead_still_reimburses_a_connector_that_rejected`
- **Cost:** Such records stay up to 15 s longer.
