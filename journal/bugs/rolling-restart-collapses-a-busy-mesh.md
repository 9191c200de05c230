# A rolling restart of a mesh on a full machine loses money

**Open.**

- **Found by:** Independent testing under overload.
- **Showed as:** 4,264 to 7,156 USD of drift, a p99 of 30 to 39 s, and no recovery, with 60 nodes on one core.
- **Cause:** The collapse was [a surge](../surges.md). The losses are mostly at the node that was killed: it starts on a full core, and hears its Fulfills 3.5 to 8 s later, when its sources have given up.
- **Fix:** Only the collapse is fixed. In three runs all was delivered from 10 s after the last restart, with a p99 of 7 to 10 s. The drift was still 988 and 2,166 USD in two of them.
- **Tried:** In the third, a broken link gave its flights [extra time](../delayed-fulfills.md). That left 352 USD, and would hold every payment through a dead node for 5 s more, so it was dropped. A raised priority while starting lost about 4,000 USD twice.
- **Test:** `load/rolling-restart-collapses-a-busy-mesh`, which is expected to fail.
- **Cost:** None.
