# Batches that crossed on a slow line made each other's Fulfills late

- **Found by:** Independent testing of peers.
- **Showed as:** At 512 kbit/s, two batches of 2,000 cost each lane over half of its hold.
- **Cause:** A connection's first window is 4 s of that line, and a node's own payments were not counted in it until their commit let them all out. Fulfills waited behind them.
- **Fix:** A line holds 96 KiB until a burst has arrived in time. A bundle that is ready waits up to 1 s for room, and then gets T02. And a node refuses money whose answer would not get through the queue in time.
- **Tried:** Without also keeping the line within its shrunken window, 119 and 86 were lost: waiting bundles passed waiting Fulfills.
- **A wrong guess:** This fix was first held back, for fear that it cost deliveries at the peak. Alone it costs none: 375 simulated nodes deliver 99.52% with it, 99.47% without, and 98.47% at 7ee4699c, in one run each.
- **Test:** `load/crossing-batches-on-slow-line-drain-lanes`, and `only_a_burst_that_arrives_in_time_lets_more_into_the_line`.
- **Cost:** The first large burst on a far link takes a few round trips more. A line under about 250 kbit/s, or one whose rate falls sharply, can still be flooded once.
