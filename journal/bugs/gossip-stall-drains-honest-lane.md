# A neighbour stalled a relay with announcements, and fulfilled only during the stalls

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** The relay stopped for over a second at each rebuild of its graph, and lost 56 on an honest lane to a neighbour with a bound of 20.
- **Cause:** That of [`invented-methods-fill-memory`](invented-methods-fill-memory.md): one step of the rebuild handled 3.5 million methods. Nothing counted the loss against the neighbour.
- **Fix:** The same, which cut the longest stall to 0.17 s. Whatever a stall still makes late [counts against the neighbour's bound](../blame.md).
- **Test:** The script.
- **Cost:** None of its own.
