# A relay that became a little slower got most payments refused for 30 s

**Open.**

- **Found by:** Reading the output of `load/slow-relay-makes-payments-queue --milder`.
- **Showed as:** With syncs of 0.3 s, about 400 of 660 payments got `busy`, though the route can carry them all.
- **Cause:** The first slow sync gave a T03, which narrowed the corridor. It then compared each trip with one from before, for 30 s, and took the difference for a queue.
- **A wrong guess:** That the fixes for overload had brought it. 7ee4699c refuses 389.
- **Tried:** Measuring the fastest trip anew once lateness has outlasted 3 s of the least window. In a surge, the least windows of many senders are themselves a queue, and `a_surge_keeps_no_long_queue_before_a_relay_so_all_is_well_a_second_after_it` failed. A fix must tell whether trips grow with the window.
- **Test:** `load/slow-relay-makes-payments-queue --carried`, which is expected to fail.
