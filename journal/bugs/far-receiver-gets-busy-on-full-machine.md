# A full machine refused a light load to a far receiver

- **Found by:** Independent testing of the fixes for load.
- **Showed as:** 70% of 200 payments a second got `busy`, with a receiver 0.7 s away behind a near peer.
- **Cause:** Distance came only from the node's own Pings, so the trip counted as a queue.
- **Fix:** A corridor's trip is distance once it has stayed within 5% for a whole trip, while the payments under way differed twofold. Any quicker trip lowers it. A corridor's quickest payment alone [takes a surge's queue for distance](../surges.md).
- **Test:** `load/far-receiver-gets-busy-on-full-machine`.
- **Cost:** A route that jitters by over 5%, or takes 2 s or more, still counts as a queue on a full machine.
