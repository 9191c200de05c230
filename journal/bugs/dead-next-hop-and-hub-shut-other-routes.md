# A next hop that dies while the hub is down nearly shuts its sender's other routes

**Still open.**

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Shows as:** With 420 in doubt, the relay carries at most 80 at once for that sender until the hub is back.
- **Cause:** Rule 6 made it. Room is freed only by a release or by judging the doubt, and both need the hub.
- **Tried:** Nothing yet. The rule stays, since the loss that it ends had no limit.
- **Test:** `peers/dead-next-hop-and-hub-shut-other-routes`, which is expected to fail.
