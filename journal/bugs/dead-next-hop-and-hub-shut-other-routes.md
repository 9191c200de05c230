# A next hop that dies while the hub is down nearly shuts its sender's other routes

**[Open](dead-hop-in-hub-outage-blocks-funded-route.md).**

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Shows as:** With 420 in doubt, the relay carries at most 80 at once for that sender until the hub is back.
- **Cause:** Rule 6 made it. Room is freed only by a release or by judging the doubt, and both need the hub.
- **Why no rule mends it:** With the hub down, the sender's hold of 1,000 cannot be lowered. The 420 may be lost, and so may the next 100, which makes 1,520 on a bound of 1,500.
  So a relay that keeps the bound must refuse one of the two. Refusing the 420 would fail large payments in every outage of a hub, with no second fault. So it refuses the 100.
- **Since flights:** The next hop's answer frees the room, without the hub.
- **Test:** `peers/dead-next-hop-and-hub-shut-other-routes`, which allows that bounded outcome and no worse.
