# A relay that became a little slower got most payments refused for 30 s

- **Found by:** Reading the output of `load/slow-relay-makes-payments-queue --milder`.
- **Showed as:** With syncs of 0.3 s, about 400 of 660 payments got `busy`, though the route can carry them all.
- **Cause:** The first slow sync gave a T03, which narrowed the corridor. It then compared each trip with one from before, for 30 s, and took the difference for a queue.
- **A wrong guess:** That the fixes for overload had brought it. 7ee4699c refuses 389.
- **Tried:** Measuring the fastest trip anew once lateness has outlasted 3 s of the least window. In a surge, the least windows of many senders are themselves a queue, and `a_surge_keeps_no_long_queue_before_a_relay_so_all_is_well_a_second_after_it` failed.
- **Fix:** A refusal waits in the same queues as a delivery, but for no commit. So a T03 or T00 that takes at most 31 ms more than the corridor's quickest delivery shows that no queue stands. The fastest trip is then measured anew, and a trip may take twice as long, since one commit may wait for another. 98% or more then arrive.
- **Left:** A sender whose own machine is full still takes the longer trips for an overload, and refuses most of them.
- **Test:** `load/slow-relay-makes-payments-queue --carried`, and `a_prompt_refusal_shows_that_a_slower_relay_has_no_queue`.
