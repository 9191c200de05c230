# Extra time for a dead hop shrank its sender's share for a minute

- **Found by:** The script of [an earlier bug](dead-next-hop-halves-other-routes.md).
- **Showed as:** A whole payment of 400 to a live node got T04 for 30 s, half a minute after another node had died.
- **Cause:** The fix for [restarts](rolling-restart-collapses-a-busy-mesh.md) gives flights on a broken link 5 s more, and those counted as lingering.
- **Fix:** A flight lingers for no longer than the time that it had at first.
- **Test:** `peers/dead-next-hop-halves-other-routes`.
- **Cost:** A jammer whose receiver asks for the extra time holds its share for those seconds at no further cost.
