# A rolling restart of a mesh on a full machine loses money

**Open.**

- **Found by:** Independent testing under overload.
- **Showed as:** 4,264 to 7,156 USD of drift, a p99 of 30 to 39 s, and no recovery, with 60 nodes on one core.
- **Cause:** The collapse was [a surge](../surges.md). The losses are mostly at the node that was killed: it starts on a full core, and hears its Fulfills 3.5 to 8 s later, when its sources have given up.
- **Fix:** Flights now get [time to restart](../time-to-restart.md). At 4,000 packets a second, on a core that other work had slowed, the drift fell from 1,435 USD to none, in one run each.
- **The slow recovery** was partly [probes that fed the overload](../surges.md#probes-fed-the-overload). 61 and 89% were delivered afterwards before that fix, and 77, 97, 100, 100 and 100% in trials of it.
- **Left:** Two of those five trials still lost 13 and 87 USD, and the p99 stays at 19 s or more. On a core that carried only 79% beforehand, the final code lost 606 USD. A node that is away beyond the extra time loses.
- **The set-up** assumed a core's speed. One that lost 30% of its time carried about 60% of the load before any restart, with few tries wasted. The script now steps down to a load that the core carries.
- **Tried:** The extra time and the raised priority, each alone. Both left losses.
- **Test:** `load/rolling-restart-collapses-a-busy-mesh`, which is expected to fail, and `a_relay_that_is_back_within_the_extra_time_loses_nothing`.
- **Cost:** A payment through a dead node may wait 5 s longer.
