# A client stalled a node with packets of nothing, and was paid without being charged

- **Found by:** independent testing of recent fixes.
- **Showed as:** A client with 16 empty accounts sent itself 224,000 packets of amount 0 with one expiry. The node stood still for a second, so the Fulfills of the client's real packets left too late. 400 paid in became 420 to 660.
- **Cause:** Only packets that are listed as unpaid were spread over rounds. One round ended all other flights that were due.
- **Fix:** A round ends at most 1,024 flights, and forgets at most as many ended packets. Whether the node stood still at a flight's deadline is judged by the round that first found it due, so a wait in line neither looks like a pause nor hides one.
- **Test:** `bursts::packets_of_nothing_expire_over_many_rounds`, `bursts::a_packet_that_expires_behind_a_burst_is_still_asked_about_after_a_pause` and `peers/empty-packets-make-fulfill-late`.
- **Cost:** Flights end in the order of their deadlines, so another sender's R00 waits for a burst that expired before it.
- **What it left:** The node still stood for 0.23 s in that script, [sorting deadlines](sorting-deadlines-makes-fulfill-late.md).
