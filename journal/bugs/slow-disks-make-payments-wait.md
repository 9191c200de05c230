# Payments wait for their lanes when every disk is slow

**Open.** No fix has been tried since 7ee4699c.

- **Found by:** The fourth release's own measurements, and run again in the simulator for [the admitted faults](../admitted-faults.md).
- **Shows as:** With syncs of 200 ms on all 100 nodes, the median payment takes 1.0 s, the p99 8.9 s and the longest 11.9 s. 98% arrive, and nothing is lost.
- **Cause, inferred from the refusals:** A trip takes 50 times as long, so lanes reach their caps and run out of credit. Senders keep waiting payments for too long before they refuse new ones.
- **Test:** `scale/slow-disks-make-payments-wait`.
