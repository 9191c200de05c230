# A rolling restart of a mesh on a full machine loses money

**Open.**

- **Found by:** Independent testing under overload.
- **Showed as:** 4,264 to 7,156 USD of drift, a p99 of 30 to 39 s, and no recovery, with 60 nodes on one core.
- **Cause:** The collapse was [a surge](../surges.md). The losses are mostly at the node that was killed: it starts on a full core, and hears its Fulfills 3.5 to 8 s later, when its sources have given up.
- **Fix:** Flights now get [time to restart](../time-to-restart.md). At 4,000 packets a second, on a core that other work had slowed, the drift fell from 1,435 USD to none, in one run each.
- **Left:** The script has not been seen to hold, since that core could not carry its load even before the restarts. There the mesh also stayed overloaded afterwards, with the fix or without. A node that is away beyond the extra time still loses.
- **Tried:** The extra time and the raised priority, each alone. Both left losses.
- **Test:** `load/rolling-restart-collapses-a-busy-mesh`, which is expected to fail, and `a_relay_that_is_back_within_the_extra_time_loses_nothing`.
- **Cost:** A payment through a dead node may wait 5 s longer.
