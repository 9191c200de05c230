# A client with more accounts still stalled a node with packets of nothing

- **Found by:** A profile of what [the first fix](empty-packets-make-fulfill-late.md) had left.
- **Showed as:** With 64 accounts and 896,000 packets the node stood still for 1.0 s, on a busy machine. 400 paid in became 690.
- **Cause:** Flights had no timers until one was due. That round then sorted all that were nearly due, however many.
- **Fix:** Flights use the lazy timers that payments use, of which at most 32,768 are unsorted. The same run stands still for 0.06 s.
- **Test:** `flights::a_crowd_that_expires_together_is_not_sorted_in_one_call`, and `peers/empty-packets-make-fulfill-late` with `ACCOUNTS=64`.
- **Cost:** A flight that outlasts 32,768 later ones is sorted, though it may be answered in time. The effect on throughput was not measured.
- **Not covered:** A link that opens, a lane that becomes crowded and a node that drains still go through all flights in one round. That was not measured.
