# Batches that crossed on a slow line made each other's Fulfills late

**Open.**

- **Found by:** Independent testing of peers.
- **Showed as:** At 512 kbit/s, two batches of 2,000 cost each lane over half of its hold.
- **Cause:** A connection's first window is 4 s of that line, and a node's own payments were not counted in it until their commit let them all out. Fulfills waited behind them.
- **A fix that was not kept:** A line holds 96 KiB until a burst has arrived in time. A bundle that is ready waits up to 1 s for room, and then gets T02. And a node refuses money whose answer would not get through the queue in time. The script then held. But with this and the fix for [the floors](live-peer-dies-with-the-floors.md), 375 simulated nodes at 200,000 packets a second delivered 99.10%, against 99.93% without and 99.56% at 7ee4699c. Each is one run, and the two fixes were not told apart.
- **Tried:** Without also keeping the line within its shrunken window, 119 and 86 were lost: waiting bundles passed waiting Fulfills.
- **Test:** `load/crossing-batches-on-slow-line-drain-lanes`, which is expected to fail.
- **Its other costs:** The first large burst on a far link takes a few round trips more. A line under about 250 kbit/s, or one whose rate falls sharply, can still be flooded once.
