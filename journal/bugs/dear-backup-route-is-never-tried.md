# A working route that was 5% dearer was never tried

- **Found by:** Independent testing of sending and prices. Also found with an ILP client's packets.
- **Showed as:** Payments stayed pending or failed with T01 while the receiver was up. A client had 54 of 60 packets refused.
- **Cause:** Refusals left only small tolls that fade, and never added up to the difference in fees.
- **Fix:** When the best path is one that the payment has failed on, the search keeps off its lanes whatever that costs. Probes, closings and clients' packets have no such memory, so they keep off a link that has just refused (`routes/shunned.rs`).
- **Test:** `a_dead_relay_is_left_for_any_route_that_meets_the_minimum`, `a_clients_packets_keep_off_a_dry_lane_whatever_the_other_route_costs_and_soon_come_back`.
- **Cost:** After a refusal a payment may take a much dearer route, within its minimum. A client still has one packet refused every 2 s while the cheap lane is dry.
